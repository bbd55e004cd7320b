# Retiring a satellite crashed every leader

**Mechanism.** Changes of the fleet. **Harm.** Security hole, crash or hang.

**How it showed (C26).** A satellite was retired as the guide says, with no job under way. Every site that won an election then crashed.

**Found by.** The review at `3e71279`.

**Cause.** An ended job's storage stays reserved in the records until each satellite has said that it is free, and the new leader
looked up a store that the fleet no longer had.

**Fix.** It drops the reservations of resources that are gone, and keeps the rest. The same mistake was in two more places. Cancelled
crosslinks of a retired satellite are dropped too. And a satellite that had been down during the change crashed on pieces that were on
their way to the retired one: it now keeps them until it hears that their job has ended.

**Test.** `tests/simulation/test_retired_nodes.py`.

**Cost.** None.
