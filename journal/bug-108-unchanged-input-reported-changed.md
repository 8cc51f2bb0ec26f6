# Bug 108: unchanged input is reported as changed

State: open

Known issue: Repeating a finished job is refused with `input_changed` if an output in its input was restored from a copy, or a file with a new version cannot be read. The output is intact: check it with `verify`, and make the file readable.

Found by the model testers "coordinator" (find 14) and "known", on 2b3457f.

## Symptom

A repeated merge exited with status 2 after its input was replaced by an exact copy. So did a job with an unreadable file, without showing the read error.

## Cause

The published input list does not restore a range file's checksum, so `InputDifference` (`src/scheduler/jobs/input_reconciliation.cc`) counts the file as resized. `repin_equal_files` (`src/coordinator/submission.cc`) takes a failed read for other content.

## Fix

Not attempted yet.

## Tests

Expected failures in `tests/known_bugs/test_known_coordinator.py`: `test_repeated_merge_accepts_an_input_that_was_restored_with_equal_bytes`, `test_file_that_cannot_be_read_is_not_reported_as_changed`. The second changes the file's mode, whereas the report had new inode numbers on sshfs.
