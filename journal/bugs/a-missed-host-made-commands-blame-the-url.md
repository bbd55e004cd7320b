# A host that an upgrade had missed made commands blame the URL

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**How it showed.** With one control site left on 0.3.0, a third of the tries of `overfly status` ended with "there is no such page".

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** The client took one site's lack of a page for bad input, and asked no other.

**Fix.** It asks the others, and blames the URL only if every site that answers lacks the page.

**Test.** `test_a_page_that_one_site_lacks_is_asked_of_the_others`.
