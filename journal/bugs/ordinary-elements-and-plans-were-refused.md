# Ordinary elements and contact plans were refused

**Mechanism.** Hosts and input files. **Harm.** Other broken promise.

**Found by** independent testing with public files (model-run).

**How it showed.** TLEs within JSON, a blank drag term, a leap second, a pass of no length and ION commands that add no contact were errors.

**Cause.** The readers did not know those forms.

**Fix.** Each gives the clean file's result. A leap second counts as the next day's first second.

**Tests.** `tests/model/test_element_forms.py` and `tests/interchange/test_empty_contacts.py`.

**Cost.** None.
