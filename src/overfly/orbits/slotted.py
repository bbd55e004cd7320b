import math
import numpy as np
from overfly.orbits.crosslinks import _rate_mbps
from overfly.orbits.encounters import _nearest_pairs
from overfly.orbits.kernel import kernel
from overfly.orbits.timeline import *


@kernel
def slotted(tracks, first, ticks, rules, terminals, neighbours, power, rounds, length):
    n = len(tracks)
    period = length + rules.repoint
    out = np.zeros((n * terminals * (ticks // period + 2) // 2, COLUMNS), np.int32)
    count = 0
    cur = np.full((terminals, n), -1)
    prev = np.full((terminals, n), -1)
    for t in range(ticks):
        for lane in range(terminals):
            if (first + t) % period != lane * period // terminals:
                continue
            keys = np.unique(
                _nearest_pairs(tracks[:, t].copy(), tracks[:, t + length].copy(), rules.reach_km, neighbours)
            )
            W = np.zeros((n, n), np.float32)
            R = np.zeros((n, n), np.float32)
            w = np.zeros(len(keys))
            nb = np.full((n, 64), -1)
            deg = np.zeros(n, np.int64)
            for i, k in enumerate(keys):
                a, b = k // n, k % n
                clash = False
                for l in range(terminals):
                    clash |= l != lane and cur[l, a] == b
                r = min(_rate_mbps(tracks, a, b, t, rules), _rate_mbps(tracks, a, b, t + length, rules))
                if clash or r <= 0 or deg[a] == 64 or deg[b] == 64:
                    continue
                va, vb = tracks[a, t + 1] - tracks[a, t], tracks[b, t + 1] - tracks[b, t]
                cos = (va * vb).sum() / math.sqrt((va * va).sum() * (vb * vb).sum())
                x = r**power * math.exp(rules.beta * cos)
                for l in range(terminals):
                    if cur[l, a] == b or prev[l, a] == b:
                        x *= rules.repeat_discount
                w[i] = W[a, b] = W[b, a] = x
                R[a, b] = R[b, a] = r
                nb[a, deg[a]] = b
                nb[b, deg[b]] = a
                deg[a] += 1
                deg[b] += 1
            m = np.full(n, -1)
            for i in np.argsort(-w):
                a, b = keys[i] // n, keys[i] % n
                if w[i] > 0 and m[a] < 0 and m[b] < 0:
                    m[a], m[b] = b, a
            for _ in range(rounds):
                for a in range(n):
                    for b in nb[a, : deg[a]]:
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
                        if gain + best > 1e-4:
                            for x in (a, b, be, bf):
                                if x >= 0 and m[x] >= 0:
                                    m[m[x]] = -1
                                    m[x] = -1
                            m[a], m[b] = b, a
                            if be >= 0:
                                m[c], m[be] = be, c
                            if bf >= 0:
                                m[d], m[bf] = bf, d
            prev[lane] = cur[lane]
            cur[lane] = m
            for a in range(n):
                if m[a] > a:
                    row = out[count]
                    count += 1
                    row[A], row[B], row[START], row[END], row[KBPS], row[LANE_A], row[LANE_B] = (
                        a,
                        m[a],
                        t,
                        t + length,
                        int(R[a, m[a]] * 1000),
                        lane,
                        lane,
                    )
    return out[:count]
