# Timeouts follow from a few

There were 127 constants of wall time in 63 files, and about 30 more in `runtime/etcd` under other names. Many were the same idea again, such as 2 s for a peer to answer.
Nothing said which had to be shorter than which, so a change of one could break another in silence.

`model/timeouts.py` now has fifteen, named for what they mean, with their order asserted on import. A use that means one of them imports it. A time that has a reason of its own keeps its
name and is a multiple of one of them, unless that reason is outside, as with the contract's allowance for storing a piece. 56 `_WALL_S` constants are left, those fifteen included.

Every value was kept, so that no fault test's timing moved. The exceptions are three polls: the terminal's redraw went from 0.2 to 0.25 s, the wait for another process's contact plan from
10 to 20 ms, and the retry of a read of the records from 30 to 20 ms. That is why there are fifteen and not five. To merge 1.5, 2 and 2.5 s would be a change of behaviour, with nothing measured to gain.

What it cost: a test that stretches one of these in a module now stretches every use of it there.
