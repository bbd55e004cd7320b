# Refusals were known by their words, so some could not say all that was true

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**How it showed.** With `search.horizons_s = [1]`, a job that a longer search would fit was told that storage was short, or that it would fit only on capacity
that is kept. And a deadline that a refusal had suggested was refused in its turn.

**Found by.** Not recorded; it was found while other bugs were being fixed.

**Cause.** Admission and the planner compared a refusal's reason with fixed sentences. So the reasons about room could not be extended by where the search had ended.

The suggestion had another cause. A routine job with no plan in time is planned once more with an urgent job's objective, and the suggestion came from that plan.
Under the longer deadline the usual plan was in time but lacked its margin, so the other objective was no longer tried.

**Fix.** A `Refusal` has the fields `lack` and `searched_s`, and nothing goes by its words. Every refusal that found no plan says so if the search ended
before the deadline. A job that lacks only its margin is planned with the other objective too.

**Tests.** The last three in `tests/planning/test_refusals.py`.

**Cost.** A routine job that is refused for its margin is planned twice, and some that were refused are now admitted. A refusal has two new optional fields
between sites.
