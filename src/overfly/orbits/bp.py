import math
from typing import NamedTuple
import numpy as np
from numba import njit
from overfly.orbits.crosslinks import _rate_mbps, _take, _best_window
from overfly.orbits.kernel import kernel
from overfly.orbits.terminals import *


class Q(NamedTuple):
    bp: float
    heat: float
    rein: float
    power: float
    beta: float
    layers: float
    disc: float
    long: float
    spread: float
    prune: float
    mid: float


@kernel
def cands(tracks, stretches, rules, p):
    L = rules.shortest
    T = tracks.shape[1]
    N = (stretches[:, 3] - stretches[:, 2]).sum()
    C = np.empty((N, 4), np.int32)
    w = np.empty(N)
    k = 0
    r = np.empty(T)
    for a, b, f, l, e in stretches:
        for t in range(f, l + 1):
            r[t] = _rate_mbps(tracks, a, b, t, rules)
        va, vb = tracks[a, f + 1] - tracks[a, f], tracks[b, f + 1] - tracks[b, f]
        x = math.exp(p.beta * (va * vb).sum() / math.sqrt((va * va).sum() * (vb * vb).sum()))
        top = 0.0
        for t in range(f, l - L + 1):
            top = max(top, min(r[t], r[t + L]))
        good = 0
        for t in range(f, l - L + 1):
            good += min(r[t], r[t + L]) > top * 0.6
        x *= (1 + good / 13) ** -p.long
        for t in range(f, min(l - L, T - L - rules.repoint) + 1):
            m = r[t : t + L + 1].min()
            if m > 0:
                C[k, 0], C[k, 1], C[k, 2], C[k, 3] = a, b, t, int(m * 1000)
                w[k] = x * (m / 100) ** p.power
                k += 1
    return C[:k], w[:k]


@kernel
def solve(C, w, n, T, P, p):
    lam = np.exp(p.heat * w)
    mu = np.full((len(w), 2), 1.0) / np.sqrt(lam).reshape(-1, 1) * 0.05
    idx = np.arange(len(w))
    belief = np.zeros(len(w))
    X = np.empty(T + 1)
    F = np.empty(T + P + 1)
    Bk = np.empty(T + P + 1)
    G = np.empty(T + 1)
    for it in range(int(p.bp)):
        if it % 5 == 0:
            if it:
                idx = idx[(lam * mu[:, 0] * mu[:, 1])[idx] > p.prune]
            first = np.zeros(n + 1, np.int64)
            for c in idx:
                first[C[c, 0] + 1] += 1
                first[C[c, 1] + 1] += 1
            first = np.cumsum(first)
            at = first.copy()
            own = np.empty(2 * len(idx), np.int32)
            for c in idx:
                for s in range(2):
                    own[at[C[c, s]]] = 2 * c + s
                    at[C[c, s]] += 1
        for a in range(n):
            X[:] = 0
            for o in own[first[a] : first[a + 1]]:
                X[C[o >> 1, 2]] += lam[o >> 1] * mu[o >> 1, 1 - (o & 1)]
            # F[t]: Z(t-1)/Z(t) ; Bk[t]: P(start at t | free at t)
            F[:] = 1
            for t in range(T - 1, -1, -1):
                q = 1.0
                for u in range(t + 1, t + P):
                    q *= F[u]
                F[t] = 1 / (1 + X[t] * q)
                G[t] = q * F[t]
            Bk[:] = 0
            Bk[0] = 1
            for t in range(T):
                Bk[t + 1] += Bk[t] * F[t]
                Bk[t + P] += Bk[t] * G[t] * X[t]
                G[t] *= Bk[t]
            for o in own[first[a] : first[a + 1]]:
                c, s = o >> 1, o & 1
                g = G[C[c, 2]]
                mu[c, s] = max(1e-30, g / max(1e-6, 1 - g * lam[c] * mu[c, 1 - s]))
        for c in idx:
            odds = lam[c] * mu[c, 0] * mu[c, 1]
            belief[c] = odds / (1 + odds) + it
            lam[c] = min(1e20, lam[c] * (1 + p.rein * it / p.bp * odds / (1 + odds)))
    return belief, idx


@kernel
def pack(tracks, stretches, busy, rules, p):
    n, T = tracks.shape[:2]
    L = rules.shortest
    P = L + rules.repoint
    C, w0 = cands(tracks, stretches, rules, p)
    out = np.empty((busy.size // P, COLUMNS), np.int32)
    k = 0
    fixed = busy.copy()
    lanes = busy.shape[1]
    for layer in range(int(p.layers)):
        lane = layer % lanes
        busy[:, lane] = fixed[:, lane]
        keep = out[:k][out[:k, LANE_A] != lane]
        k = len(keep)
        out[:k] = keep
        w = w0.copy()
        for c in range(len(w)):
            a, b, t = C[c, 0], C[c, 1], C[c, 2]
            if (
                busy[a, lane, t] != FREE
                or busy[b, lane, t] != FREE
                or busy[a, lane, t + P - 1] != FREE
                or busy[b, lane, t + P - 1] != FREE
            ):
                w[c] = 0
            for l in range(lanes):
                if busy[a, l, t] == b or busy[a, l, t + P - 1] == b:
                    w[c] = 0
                if busy[a, l, max(0, t - P)] == b or busy[a, l, min(T - 1, t + 2 * P - 1)] == b:
                    w[c] *= p.disc
        D = C[w > 0]
        belief, idx = solve(D, w[w > 0], n, T, P, p)
        for c in idx[np.argsort(-belief[idx])]:
            a, b, t = D[c, 0], D[c, 1], D[c, 2]
            if free_until(busy, a, lane, t, t + P) == t + P and free_until(busy, b, lane, t, t + P) == t + P:
                r = out[k]
                k += 1
                r[A], r[B], r[START], r[END], r[KBPS], r[LANE_A], r[LANE_B] = (
                    a,
                    b,
                    t,
                    t + L,
                    D[c, 3],
                    lane,
                    lane,
                )
                mark(busy, r, rules.repoint, True)
    scratch = np.empty((2, T))
    if p.spread:
        for contact in out[:k]:
            mark(busy, contact, rules.repoint, False)
            _best_window(
                tracks,
                busy,
                rules,
                contact,
                max(contact[START] - L, 0),
                min(contact[END] + L, T - 1),
                1e6,
                scratch,
            )
            _take(busy, rules, contact)
    return out[:k].copy()
