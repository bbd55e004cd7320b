# Haze that a scene did not state was marked as change

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Thin haze over unchanged forest was marked as a loss, and as a gain when it lifted.

**Found by.** The test suite, in which these cases had become expected failures.

**Cause.** The rule on haze went when the baseline stopped moving, since it had let a real change pass for none. With one baseline, a hole can no longer turn into "no change".

**Fix.** A difference with the colour of haze is no data, with the reason 7, unless the paler scene states its cloud.

**Test.** `tests/imaging/test_haze.py`.

**Cost.** A real change of just that colour has no data until its scene states its cloud.
