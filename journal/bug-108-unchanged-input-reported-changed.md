# Bug 108: unchanged input is reported as changed

State: partly fixed

Known issue: Repeating a finished job is refused with `input_changed` if a file with a new version cannot be read; the message names the error. The output is intact: make the file readable, and repeat the command.

Found by the model testers "coordinator" (find 14) and "known", on 2b3457f.

## Symptom

A repeated merge exited with status 2 after its input was replaced by an exact copy. So did a job with an unreadable file, without showing the read error.

## Cause

The published input list does not restore a range file's checksum, so `InputDifference` (`src/scheduler/jobs/input_reconciliation.cc`) counts the file as resized. `repin_equal_files` (`src/coordinator/submission.cc`) takes a failed read for other content.

## Fix

A published range's checksum is taken from its digest, so a restored output is compared by content, within the usual 4 GiB.

The refusal for an unreadable file now says that the input may have changed, and gives the read error. Its reason is still `input_changed`, because the nightly command takes any other refusal of a published night for another job's output, and then checks no other night.

## Cost

A repeated merge reads up to 4 GiB of a restored output.

## Tests

Both tests of `tests/integration/test_repeat_comparison.py` failed before the fix. The original script of the restored output passes. That of the unreadable file still fails for the reason, as does the expected failure `test_file_that_cannot_be_read_is_not_reported_as_changed`.
