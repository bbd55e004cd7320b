# Bug: what was shown of things that are gone

**Mechanism.** The console and reports. **Harm.** Wrong answer.

We retired two satellites of a small fleet on real processes, let its jobs expire, and then looked at it as an operator would.

- **Schedules listed passes of retired satellites,** at both ends, so a station would have kept an antenna for them. The contact tables keep a leaving node's
  contacts for ten days, so that its removal can be put off. Radios and records knew to pass over those, and the schedules did not.
- **The console counted and drew retired nodes,** and would have warned of their old elements for ever. One that was open when a satellite joined went on
  numbering the stations as before. It now loads again when the roster changes.
- **`overfly explain` said of an expired job that it had never been admitted,** because `Gone` is a kind of `NotFound`.
- **`overfly orders download` exited with 0** when every part had expired.
- **A wrong fleet file would have retired all 40 satellites,** and a name is never used again. One change may now retire at most half.
  We did not choose a question on the terminal, since the API and scripts would not have been asked.

The first two have one cause: the roster only grows, so whoever shows it to people must leave out the nodes that have left.
The console's check costs one more call every five seconds.
