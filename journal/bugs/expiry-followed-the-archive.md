# Expiry was up to eight hours late

**Mechanism.** The object store and expiry. **Harm.** Other broken promise.

**Found by.** Independent testing of storage (model-run), as storage 8.

**How it showed.** With `archive_after_h = 48`, a product was served three hours after its days were over.

**Cause.** The horizon of expiry moved in steps of a sixth of that setting.

**Fix.** The step is at most half an hour.

**Tests.** `test_expiry_is_prompt_however_seldom_jobs_are_archived`.

**Cost.** One commit every half hour while a policy is set, as with the default setting.
