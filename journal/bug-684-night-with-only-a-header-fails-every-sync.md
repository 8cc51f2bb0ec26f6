# Bug 684: night with only a header fails every sync

State: fixed

Class: broken promise

Found in release 2.0 by the model testers "datasets" and "user".

## Symptom

An earlier night with only a CSV header or an empty gzip file fails every later sync, and the advised `--allow-empty` does not help.

## Cause

The plan of a first output judged emptiness by the stored size.

## Fix

If all files are text or compressed, and have at most 16 KiB, the plan reads them up to the first with a record. A night without one is then treated like a night of empty files.

## Cost

One small read for such a partition. With a larger header, the job still fails until `--partition NAME --allow-empty`.

## Tests

- `tests/reproductions/datasets/bug_684_night_with_only_a_header_fails_every_sync.py`
- `tests/reproductions/user/bug_684_empty_night_fails_despite_allow_empty.py`
