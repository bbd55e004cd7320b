# A joined `change` called a failed part "not ordered"

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** One part of three failed or was cancelled. The joined picture's fifth band had 0, "not ordered", over all of that part.

**Found by.** Independent testing of the console and products (model-run).

**Cause.** The joining job named only the delivered parts, so it knew nothing of the other ground.

**Fix.** Its mosaic step states that ground as `missing`, and the fifth band has 9 there. The step keeps the ground as a parameter, since a new field of `Task` would change every plan and command. Ground of over 1,024 positions is widened until it fits, so 9 may then reach past a part's edge. Two other ways were rejected: the parts' boxes would call unordered ground ordered, and a mere flag could not tell the two apart.

**Test.** `tests/imaging/test_missing_parts.py`, which takes the job from the order desk and reads the picture.

**What is left.** A VRT has only the parts' own files, so it has no data in any band where a part is missing, and gives no reason.
