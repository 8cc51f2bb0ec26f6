# Bug 776: small worker merge rereads input

State: open

Class: broken promise

Cause: Reads of a merge

Known issue: A merge to S3 on workers of 16 MiB downloads its input 14 to 20 times, and takes four times as long as in 1.3.

Found in release 2.0 by the model tester "regressions".

## Tests

- `tests/reproductions/regressions/bug_776_small_worker_merge_rereads_input.py`
