# A day on twelve machines

## The question

With release 0.4.0, Kestrel's day on twelve machines at speed 40 collapsed after a few short power cuts, and delivered 2,671 jobs of 9,000.
[The cure](late-is-not-lost.md) was built on 80 satellites that share one core. Does it hold at full size, where route searches cost far more, and with real distances between the sites?
One machine cannot say, since 480 satellites at that speed need hosts that fall behind one by one, and a clock that none of them can slow.
