# `performance` gave the declared figures of a plug-in as observed

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** A plug-in took six times its declared time and returned a tenth of its size, and ten samples gave exactly the declared figures.

**Found by.** Independent testing of products (model-run).

**Cause.** A node measured the modelled hardware, which knows nothing of what a plug-in really does.

**Fix.** A node also reports the time and the bytes of the plug-in. Those are kept apart from what the planner learns, since the spread of any one figure widens the margins of every plan.

**Test.** `test_the_figures_of_a_plug_in_are_measured_and_do_not_widen_the_plans_of_others`.
