# Bug 820: withdrawal misses files of job that it waits for

State: open

Class: wrong answer

Cause: Interrupted corrections and withdrawals

Known issue: A `dataset withdraw` that waits for a running sync exits with 0, but leaves the matching files that this sync adds.

Found in release 2.0 by the model tester "core".

## Cause

`sync/withdrawal.cc` matches `--file` once, before the wait. `check_withdrawn` checks only those sources, and `ignores_pending_files` hides the `late` entries that match.

## Tests

- `tests/reproductions/history/bug_820_withdrawal_misses_files_of_job_that_it_waits_for.py`
