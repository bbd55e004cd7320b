# NumPy's numbers crashed the client

**Mechanism.** Retries and the API. **Harm.** Security hole, crash or hang.

**Found by** independent testing with inputs from public reports (model-run).

**How it showed.** A box such as `tuple(frame.total_bounds)` raised `TypeError`.

**Cause.** Each call encoded its own body, with encoders that take only Python's types.

**Fix.** `client/bodies.py` encodes every body. It takes NumPy's numbers and arrays and the times of pandas, and names what it cannot take.

**Test.** `tests/api/test_numpy_values.py`.
