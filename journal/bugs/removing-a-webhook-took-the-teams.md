# Removing one's own webhook took the team's too

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** A new member removed her earlier webhook, as the manual advises. The team's of the same name went too, with its secret and its untold messages.

**Cause.** [An earlier fix](joining-a-team-hid-earlier-products.md) let a member reach both, and a name was all that the call had.

**Fix.** The call gets 409 if the name fits two, and `owner` says which is meant. Removing hers first was no fix, since a try that is sent again would then take the team's.

**Tests.** `test_a_member_says_which_of_two_webhooks_of_one_name_is_to_go`.

**Cost.** One more option.
