# Surplus spares crowded out one that was needed

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**How it showed.** No site led for hours, in a busy fleet with stores of 4 GB. Spares filled every satellite's spare storage, many with three to seven holders,
and a piece that was truly alone waited 8,778 s.

**Found by.** Not recorded; it was found while other bugs were being fixed.

**Cause.** Only ground control told holders of each other, and only it deleted a surplus. Without it every holder sent a spare every 75 minutes, so the copies doubled.

**An attempt that failed.** A holder offered each piece to its last known other holder again before its belief ran out. That can help only where the two meet,
and 13 of 14 satellites still had under 100 MB of their 400 MB left.

**Fix.** It has two parts, both in `satellite/other_holders.py`.

- After 50 minutes without word, a holder asks the other, by a control bundle through relays. The answer renews its belief, so only a piece that gets none wants a spare.
- An answer names further holders, which are asked too. A spare gives way to another if three satellites, whose names come before its holder's, have said
  within 75 minutes that they keep it, and none is in doubt. This cannot cross with an order from the ground to any harm, since under both rules
  the first two of all holders keep theirs.

Eight captures waited for their second tiles while all stations were down. The megabytes in spare storage, and the holders of each piece, were:

| fleet | after | before the fix | with it |
|---|---|---|---|
| `tight`, with 6,000 MB of spare storage | 3 hours | 6,000; 2 to 7 | 0; 2 |
| `slow` | 6 hours | 21,420; 8 to 12 | 0; 2 |

**What lost.** Spares beyond their share would take room that other jobs have booked, and the surplus would fill that too. Unsigned word would let any relay
pass for the other holder, and so keep a lone piece from its spare. Satellites share no keys, so each signs with that of its certificate.

**Tests.** `test_a_lone_piece_gets_a_spare_though_surplus_spares_have_come_first`, `tests/simulation/test_other_holders.py` and `tests/security/test_seals.py`.
Two older tests are about the spares that silence causes, and now turn the asking off.

**Cost.** There is a new message between satellites. One of an earlier release rejects it, and its peer then sends a spare as before. Where a question and
its answer take over 25 minutes, a spare may still be sent, and so it is once for a piece whose other holder is a station.
