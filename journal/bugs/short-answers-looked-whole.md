# An answer that was cut short looked whole

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**Found by** independent testing of ground control (model-run), as core 5. A batch ended as a complete 200 with 24 of its 400 lines.

**Cause.** A stream ended when its token was revoked or could not be read, and the site then sent the proper end of the body. A batch did the same in two more cases:
when its work raised an exception, and when its client seemed to have left, as one does that has closed only its sending side.

**Fix.** Only an answer that is whole gets the end of a body. In every other case the site hangs up. Downloads state their length, so they always looked short.

**Tests.** `tests/api/test_short_answers.py`. `test_a_batch_ends_with_its_token` and `test_a_revoked_tokens_stream_ends` now also require the break.

**Cost.** None.
