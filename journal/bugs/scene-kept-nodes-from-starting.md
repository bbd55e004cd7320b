# A scene kept nodes from starting

**Mechanism.** Imaging. **Harm.** Security hole, crash or hang.

**How it showed.** A mosaic that served as a scene was cut short while the fleet ran. No satellite that rebooted started again.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** Each node judged every scene as it started, as only a fleet's start should. That fix had it read pixels too, but a bad header did the same before.

**Fix.** Only a fleet's start judges the scenes. A node reads their headers if it can, and otherwise tries again for each step that needs them.

**Test.** `test_a_node_starts_whatever_is_left_of_a_scene_and_uses_it_once_it_is_back`.

**Cost.** A scene whose header cannot be read might lie anywhere. Until it is back, a node that started without it fails every capture and product, with the scene's name.
