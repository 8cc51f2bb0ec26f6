# Bug 684: night with only a header fails every sync

State: open

Class: broken promise

Cause: Blocked partitions

Known issue: An earlier night with only a CSV header or an empty gzip file fails every later sync, and the advised `--allow-empty` does not help.

Found in release 2.0 by the model testers "datasets" and "user".

## Tests

- `tests/reproductions/datasets/bug_684_night_with_only_a_header_fails_every_sync.py`
- `tests/reproductions/user/bug_684_empty_night_fails_despite_allow_empty.py`
