# A confirmation of another request

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**How it showed.** A client that sent an open question with another request, as one does that keeps `Overfly-Confirm` among its default headers, had the first
try carried out. The second request was dropped, and got the first one's answer.

**Found by.** A tester of an earlier fix, reading the code.

**Cause.** A question was tied to its token alone.

**Fix.** It is tied to the method, path, query and body too. Any other request is a new try.

**Test.** `test_a_question_is_confirmed_only_by_the_same_request`.

**Cost.** A confirmation's body is now read and hashed, and must have the same bytes.
