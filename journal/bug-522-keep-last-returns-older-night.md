# Bug 522: keep last returns older night

State: open

Class: wrong answer

Cause: Series and order of partitions

Known issue: With `{-month}`, `--keep last` in a read or an export returns September's record instead of October's.

Found in release 2.0 by the model tester "design".

## Tests

- `tests/reproductions/design/bug_522_keep_last_returns_older_night.py`
