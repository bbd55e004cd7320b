# Two fleets gave their messages the same `webhook-id`

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing with public reports and files (model-run), as a lead.

**How it showed.** Two fleets told of jobs with the same key under the same id. A receiver that they share would drop the second as a repeat.

**Cause.** The id followed from the key and the era alone.

**Fix.** A new webhook gets a random salt, which ends each of its ids.

**Tests.** `test_two_fleets_give_their_messages_different_ids` in `tests/desk/test_edits.py`.

**Webhooks of an earlier release** at first kept their ids, since a salt at the upgrade would give a repeated message a second id. It seemed to take a stored cursor to tell
the two kinds of message apart. It takes none: such a webhook now gets its salt at the end of its first round that leaves nothing to deliver. Only what was already due keeps a plain id.
`test_two_fleets_with_webhooks_of_an_earlier_release_give_their_messages_different_ids` shows it.
