# Do loans of storage earn their code?

A lone piece gets room in two ways: by a loan that the leader reserves, or by taking booked room and naming the job. Two seeds had ended the same without loans.

We played 52 overloaded seeds of the swarm at `402a67a3`, with loans and without: 3619319, 13619319, and 25 each from 1000100 and 3000100.
Without loans, a satellite asked for no room, and let a lone piece in as it does when no leader answers. The leader's side was left in place.
A *gap* is the time for which a piece in orbit had one holder, after its second copy was lost.

| | with loans | without |
|---|--:|--:|
| seeds on which a loan let a piece in | 18 | |
| of those, the longest gap was shorter by over a minute in | 3 | 5 |
| the longest gap of all, s | 10,361 | 10,166 |
| all gaps together, hours | 338 | 360 |
| of 17,850 jobs: refused; late; failed | 4,912; 2,241; 80 | 4,915; 2,146; 90 |
| saved outputs that lost both holders | 81 | 88 |
| seeds that failed the check or an invariant | 2 | 1 |

**Loans do not win on the longest gap, so we meant to delete them.** They lead by 6 to 11% on the sum of the gaps, on lost outputs and on failed jobs, and one run of each seed cannot tell that from chance.

They were not deleted then, because the trial is no design. It lets any lone piece take booked room, even with no fault, and promise 5 allows that only to a copy that replaces a lost one.
The replacement must say what a lone piece does that has lost nothing.

Two seeds are open bugs. On 3000107 a `missed_contact` names a job that no fault had touched, with loans and without. On 3000115 a piece keeps five holders for three hours, only with loans. That one passes at `d2fa2dac`, probably by drift.

## The attempt to delete them

**Loans stay, because `tests/simulation/test_lone_pieces.py` needs them.** We ran it at `d8ba3308` with no loan granted, under both rules that could replace them. Six of its 27 tests failed under each. Some of those only read a loan, but these show a loss:

| a lone piece that has lost nothing, when the share is full | what fails |
|---|---|
| is refused | It gets no second holder in six hours, though every other store is empty (`test_room_is_reserved_before_a_lone_piece_takes_it_and_until_the_piece_has_gone`). |
| is let in, up to half of the store | It takes room that other jobs have booked, with no fault (`test_booked_room_is_not_lent_and_what_comes_free_goes_to_the_lone_piece`). Promise 5 forbids that. |

Only the leader knows which room is not booked, so the piece must ask it, and that is a loan. The same reservations keep new plans off data that has overstayed.
