# A job that was turned away starts before its first try

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**Found by** an independent check of clients' requests against the promises (model-run).

**How it showed.** A busy site turned away jobs whose clients sent no `Overfly-Waited`. About a third then began before they had first been sent, by up to 16 s at speed 60.

**Cause.** The API process hands the site only the longest wait among those jobs, and the site gives that to all of them.

**Still open.** No fix was tried.

**Test.** `tests/known_issues/test_admission.py`.
