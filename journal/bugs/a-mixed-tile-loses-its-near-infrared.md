# A tile of mixed scenes loses the near infrared that was measured

**Mechanism.** Imaging. **Harm.** Other broken promise.

**How it showed.** A tile shows one scene with near infrared and one without. Its fourth band is empty throughout. A large capture loses it even to a scene that is wholly hidden.

**Found by.** Independent testing of the fixes to stated pixels (model-run).

**Cause.** A shot says once, for all of its pixels, that it lacks the band. A large capture must say so before any of its pixels is rendered.

**Still open.** No fix was built. To ask the scenes again when the product is written would be unsound: by then green has been blended into its neighbours, and a product that is read back has green throughout its tile.
A mask for each pixel would have to go through every step.

**Test.** `tests/known_issues/test_mixed_tile.py`.
