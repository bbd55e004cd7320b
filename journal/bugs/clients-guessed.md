# The clients guessed

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**How it showed.** `overfly order` without `--key` that got no answer did not say what key it had made, so the only way on was to
order twice. `--since 2027-06-21` meant midnight even if a product had that key. `Client.changes()` missed what happened before its first change was asked for.

**Found by.** A tester of the clients, reading the code.

**Cause.** The command does not go through `Client.order`, which tells the key. A time was tried first. And a generator does nothing until it is read.

**Fix.** An order that gets no answer, or is interrupted, names its key. A `--since` that is both a time and a key is refused.
`changes` takes its cursor when it is called.

**Tests.** `test_an_order_that_may_have_been_admitted_names_the_key_that_it_made`,
`test_a_key_that_looks_like_a_time_is_not_taken_for_one`, `test_the_changes_from_now_on_begin_at_the_call`.

**Cost.** One more request for `--since TIME` and for `changes()`.

**A repeat was refused.** A tester of that fix found that an order with one date as `--since` and `--key` could not be sent again. Such a `--since` is a time:
`test_an_order_whose_key_is_its_since_can_be_repeated`.
