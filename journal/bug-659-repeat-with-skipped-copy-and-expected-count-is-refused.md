# Bug 659: repeat with skipped copy and expected count is refused

State: open

Class: broken promise

Cause: Repeated and continued jobs

Known issue: With `--duplicate-files skip --expect-records N`, the identical command is refused until its job has skipped the copy.

Found in release 2.0 by the model tester "history".

## Tests

- `tests/reproductions/history/bug_659_repeat_with_skipped_copy_and_expected_count_is_refused.py`
