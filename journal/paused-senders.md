# A paused sender has no airtime

## The problem

The pacer works out when each parcel's last byte leaves, and went on counting while its process was stopped. On waking, the
radio sent at once all that would have left meanwhile: 388 MB too much in one 20 s pause. The check took the whole window as
airtime, and passed the run.

## The radio

The clock already knows for how long its process was frozen, so each link puts its pacer's queue off by that much before it
next uses it. A parcel that has missed its slot through the pause gives way to those that can still keep theirs.

The other option was to end the contact, as the simulator does for any pause. That obeys the rule too, but it gives up a
window of up to ten minutes for a pause of seconds, and was not tried on real processes.

## The check

Taking the pause out of the window is not enough, since a contact that was idle at first has airtime to spare on paper. So
the pieces that the sender got from any moment on must fit in its airtime from that moment on. The record does not say when
a piece began to cross, so a piece that the sender had long held can still escape this.

On the small fleet with 60 jobs and 242 faults, most of them pauses of 20 s, a real run of `1170729` passed its own check.
This check finds 10 pieces in it that had no room, by up to 229 MB. It passed a run of the mended
radio under the same faults.
