# Bug 705: text batch exceeds size limit

State: open

Class: broken promise

Cause: Memory bounds

Known issue: With short CSV fields, a batch of `read_batches` has up to 32 MiB instead of the promised 8.

Found in release 2.0 by the model tester "clients".

## Tests

- `tests/reproductions/clients/bug_705_text_batch_exceeds_size_limit.py`
