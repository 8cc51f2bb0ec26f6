# Bug 108: unchanged input is reported as changed

State: fixed

Found by the model testers "coordinator" (find 14) and "known", on 2b3457f.

## Symptom

A repeated merge exited with status 2 after its input was replaced by an exact copy. So did a job with an unreadable file, without showing the read error.

## Cause

The published input list does not restore a range file's checksum, so `InputDifference` (`src/scheduler/jobs/input_reconciliation.cc`) counts the file as resized. `repin_equal_files` (`src/coordinator/submission.cc`) takes a failed read for other content.

## Fix

A published range's checksum is taken from its digest, so a restored output is compared by content, within the usual 4 GiB.

The refusal for an unreadable file now says that the input may have changed, and gives the read error. Its reason is `input_unreadable`, unless another file has changed. The nightly command takes an unknown refusal of a published night for another job's output, so it handles this reason like `input_changed`, with its own message.

With `--exclude-sorted`, which a night with neighbours has, the listing refuses the file first. That refusal had no reason, so the nightly command exited with status 2 and checked no other night. If each refused file is unreadable, the reason is now `input_unreadable` there too.

## Cost

A repeated merge reads up to 4 GiB of a restored output.

## Tests

In `tests/integration/test_repeat_comparison.py`, the tests of the restored input, of the refusal and of the nightly command failed before their fixes, the last one also with a neighbour. `test_unreadable_file_hides_no_change_of_another` guards `input_changed`. Both original scripts pass.
