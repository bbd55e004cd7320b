import math
from typing import NamedTuple
import numpy as np
from numba import njit
from overfly.orbits.crosslinks import _rate_mbps
from overfly.orbits.encounters import _nearest_pairs
from overfly.orbits.kernel import kernel
from overfly.orbits.terminals import *


class P(NamedTuple):
    slots: float
    power: float
    q: float
    tau: float
    mb: float
    hop: float
    beta: float
    rounds: float
    stagger: float
    disc: float
    back: float
    iters: float
    marks: float
    nb: float
    ground: float
    avg: float
    floor: float
    inner: float


@njit(cache=True, fastmath=True)
def news(x, y, q):
    g = np.float32(0)
    h = np.float32(0)
    z = np.float32(0)
    for i in range(len(x)):
        g += max(z, y[i] * q - x[i])
        h += max(z, x[i] * q - y[i])
    return g, h


@njit(cache=True, fastmath=True)
def swap(x, y, q, avg):
    for i in range(len(x)):
        u, v = x[i], y[i]
        x[i] = u + avg * max(np.float32(0), v * q - u)
        y[i] = v + avg * max(np.float32(0), u * q - v)


@kernel
def match(n, ea, eb, w, rounds):
    W = np.zeros((n, n), np.float32)
    nb = np.full((n, 96), -1)
    deg = np.zeros(n, np.int64)
    m = np.full(n, -1)
    for i in np.argsort(-w):
        a, b = ea[i], eb[i]
        if w[i] > 0:
            if m[a] < 0 and m[b] < 0:
                m[a], m[b] = b, a
            if deg[a] < 96 and deg[b] < 96:
                W[a, b] = W[b, a] = w[i]
                nb[a, deg[a]] = b
                nb[b, deg[b]] = a
                deg[a] += 1
                deg[b] += 1
    for _ in range(rounds):
        for a in range(n):
            for b in nb[a, : min(deg[a], 8)]:
                c, d = m[a], m[b]
                if c == b:
                    continue
                gain = W[a, b] - (W[a, c] if c >= 0 else 0) - (W[b, d] if d >= 0 else 0)
                best, be, bf = 0.0, -1, -1
                if c >= 0 and d >= 0 and W[c, d] > 0:
                    best, be, bf = W[c, d], d, c
                ge, e, gf, f = 0.0, -1, 0.0, -1
                if c >= 0:
                    for x in nb[c, : deg[c]]:
                        if x != a and x != b and x != d:
                            g = W[c, x] - (W[x, m[x]] if m[x] >= 0 else 0)
                            if g > ge:
                                ge, e = g, x
                if d >= 0:
                    for x in nb[d, : deg[d]]:
                        if x != a and x != b and x != c and x != e:
                            g = W[d, x] - (W[x, m[x]] if m[x] >= 0 and m[x] != e else 0)
                            if g > gf:
                                gf, f = g, x
                if ge + gf > best:
                    best, be, bf = ge + gf, e, f
                if gain + best > 1e-6 * W[a, b]:
                    for x in (a, b, be, bf):
                        if x >= 0 and m[x] >= 0:
                            m[m[x]] = -1
                            m[x] = -1
                    m[a], m[b] = b, a
                    if be >= 0:
                        m[c], m[be] = be, c
                    if bf >= 0:
                        m[d], m[bf] = bf, d
    return m


@kernel
def slotted(tracks, first, ticks, rules, terminals, p, passes):
    n = len(tracks)
    length = int(p.slots) // 10
    period = length + rules.repoint
    S = [
        (t, l)
        for t in range(ticks)
        for l in range(terminals)
        if (first + t) % period == (l * period // terminals if p.stagger else 0)
    ]
    M = np.full((len(S), n), -1)
    R = np.zeros((len(S), n))
    Q = np.zeros((len(S), n), np.float32)
    E = []
    for t, l in S:
        keys = np.unique(
            _nearest_pairs(tracks[:, t].copy(), tracks[:, t + length].copy(), rules.reach_km, int(p.nb))
        )
        r = np.array(
            [
                min(
                    _rate_mbps(tracks, k // n, k % n, t, rules),
                    _rate_mbps(tracks, k // n, k % n, t + length, rules),
                    _rate_mbps(tracks, k // n, k % n, t + length // 2, rules),
                )
                for k in keys
            ]
        )
        keys, r = keys[r > 0], r[r > 0]
        w = (r / 100) ** p.power
        if p.beta:
            for i, k in enumerate(keys):
                a, b = k // n, k % n
                va, vb = tracks[a, t + 1] - tracks[a, t], tracks[b, t + 1] - tracks[b, t]
                w[i] *= math.exp(p.beta * (va * vb).sum() / math.sqrt((va * va).sum() * (vb * vb).sum()))
        E.append((keys // n, keys % n, r, w, np.exp(-(p.hop + p.mb * 8 / r) / p.tau).astype(np.float32)))
    L = min(n, int(p.marks))
    avg = np.float32(p.avg)
    old = np.zeros((len(S) if p.iters > 1 else 1, n, L + 1), np.float32)
    decay = np.float32(math.exp(-period * 10 / terminals / p.tau))
    for it in range(int(p.iters)):
        d = -1 if (it + int(p.back) + int(p.iters) - 1) % 2 else 1
        K = np.zeros((n, L + 1), np.float32)
        for s in np.arange(len(S))[::d]:
            t, l = S[s]
            K *= decay
            for x in range(L):
                K[x * n // L, x] = 1
            for row in passes:
                if row[START] <= t + 6 - 3 * d < row[END]:
                    K[row[A], L] = p.ground
            prev = [s - d * j for j in range(1, terminals) if 0 <= s - d * j < len(S)]
            if p.inner:
                for o in prev:
                    for a in range(n):
                        if M[o, a] > a:
                            swap(K[a], K[M[o, a]], Q[o, a], avg)
            ea, eb, r, w0, q = E[s]
            w = w0.copy()
            for i in range(len(w)):
                a, b = ea[i], eb[i]
                for o in prev:
                    if M[o, a] == b:
                        w[i] = 0
                if (120 <= t < 127 or t >= ticks - 7) and (a + b) % terminals != l and p.stagger:
                    w[i] = 0
                if 0 <= s - d * terminals < len(S) and M[s - d * terminals, a] == b:
                    w[i] *= p.disc
                if p.q and w[i]:
                    g, h = news(K[a], K[b], q[i])
                    if it:
                        u, v = news(old[s, a], old[s, b], q[i])
                        w[i] *= (1e-4 + p.floor + math.sqrt(g * v + h * u)) ** p.q
                    else:
                        w[i] *= (1e-4 + p.floor + g + h) ** p.q
            if p.iters > 1:
                old[s] = K
            m = match(n, ea, eb, w, int(p.rounds))
            M[s] = m
            for i in range(len(w)):
                a, b = ea[i], eb[i]
                if m[a] == b:
                    R[s, a], Q[s, a] = r[i], q[i]
                    swap(K[a], K[b], q[i], avg)
    out = np.zeros((n * len(S), COLUMNS), np.int32)
    count = 0
    for s, (t, l) in enumerate(S):
        for a in range(n):
            if M[s, a] > a and 120 <= t:
                row = out[count]
                count += 1
                row[A], row[B], row[START], row[END], row[KBPS], row[LANE_A], row[LANE_B] = (
                    a,
                    M[s, a],
                    t,
                    t + length,
                    int(R[s, a] * 1000),
                    l,
                    l,
                )
    return out[:count]
