# Two fleets gave their messages the same `webhook-id`

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing with public reports and files (model-run), as a lead.

**How it showed.** Two fleets told of jobs with the same key under the same id. A receiver that they share would drop the second as a repeat.

**Cause.** The id followed from the key and the era alone.

**Fix.** A new webhook gets a random salt, which ends each of its ids.

**Tests.** `test_two_fleets_give_their_messages_different_ids` in `tests/desk/test_edits.py`.

**Cost.** A webhook from an earlier release keeps its ids, so that a repeat across the upgrade is still known. To give it a salt, remove it and add it again.

**Still open** for such webhooks, if two fleets share a receiver that drops repeats by id alone, and use the same job keys. A salt at the upgrade would instead
give a repeated message a second id. Telling the two kinds of message apart takes a stored cursor for each webhook, which was not tried.
`test_two_fleets_with_webhooks_of_an_earlier_release_give_their_messages_different_ids` shows it.
