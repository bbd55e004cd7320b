# A misspelt field was ignored

**Mechanism.** Hosts and input files. **Harm.** Wrong answer.

**How it showed** (W8). `POST /v1/tokens` with `qouta` made a token with the default quota.

**Found by.** The review at `3e71279`.

**Cause.** `Principal` allowed unknown fields. So did the STAPI library's bodies, where a misspelt `filter` dropped an order's limits. And
`DELETE /v1/outages` with a misspelt `from_s` withdrew all of the node's outages.

**Fix.** Each gets 422, with the nearest name.

**Tests.** `test_a_token_with_an_unknown_field_is_not_made`, `test_a_stapi_body_with_an_unknown_field_is_refused`.

**Cost.** A STAPI client that sends fields of its own must leave them out.

**Found later.** A call that takes no body ignored one. So `from_s` in the body of `DELETE /v1/outages` still withdrew all of the node's outages, and
`accept-loss` went ahead whatever it was sent. A misspelt filter of `/v1/changes` or `/v1/incidents` matched everything. Each now gets 422, but for an empty
object. The cases are in `test_a_bad_request_is_explained_and_never_reaches_the_service`.

A tester of the API then found that a change ignored its query: `POST /v1/jobs?dry_run=1` admitted the job. A change that takes no query now refuses one, and that test has the cases.
STAPI also ignored the query of a search and a filter on its list of orders, gave an empty page for a garbled `next`, and took `true` for 1 in a
`filter`: see `test_what_would_be_ignored_or_misread_is_refused`.
Of a repeated parameter only the last value counted, so `DELETE /v1/outages?node=a&node=b` left the outages of `a`. That gets 422 too, as does a `next`
for an order's statuses. Both tests have a case.
A query on an order is refused in STAPI's own format: `test_a_query_on_an_order_is_refused_in_the_format_of_stapi`.
