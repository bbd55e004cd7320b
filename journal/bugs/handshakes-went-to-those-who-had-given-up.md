# Handshakes went to callers who were about to give up

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**How it showed.** 800 clients behind one address each connected every ten seconds. After an outage of 25 s they stayed shut out, and so did `/servingz`.

**Cause.** An address gets 30 handshakes a second, and earns more by showing credentials. No token can be verified during an outage, so 80 calls a second built a queue. Its head had then always waited for nearly the clients' timeout, and left before its request. So the address earned nothing, and the queue stayed.

**Fix.** The newest caller gets the next turn, and one that has waited for 5 s is dropped. In the same script, 801 of 801 calls were answered 40 s after the outage.

**Option that was dropped.** Keeping the order and dropping callers after 2 s suits a timeout of 10 s. But every turn then goes to a caller that has waited for nearly 2 s, so clients with that timeout would be shut out in the same way. This was reasoned, and not measured.

**Test.** `test_a_scarce_turn_goes_to_the_newest_caller_that_is_still_there`.
