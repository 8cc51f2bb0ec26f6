# Bug 816: plain sync applies later content of interrupted correction

State: fixed

Class: loss

Found in release 2.0 by the model tester "core".

## Cause

`sync/partition_sync.cc` (`add_open_work`) turns on `replaces_changed_files` for any command that finds an open correction. The transaction names only the source to retract, not the content that was approved, so `has_same_work` takes any content at that URL. By the code, a failed correction does the same, for as long as its transaction stays open.

## Symptom

After a correction is interrupted, a sync without `--changed-files replace` replaces the records by any later content of that file, with status 0.

## Cause

Any command took over the retractions of an open transaction, which names the old source but not the approved content.

## Fix

Records leave only by a command's own declaration. Any other command waits for the running job, or aborts the transaction. That alone left the interrupted job, which resumes with the local processes and reads the file again. So a transaction also has the checksums of the corrections that its command has read, and its claim takes no other. See [the decision](dataset-declarations.md).

## Cost

A failed correction or withdrawal loses its work if another sync comes before its repeat.

## Tests

- `tests/reproductions/history/bug_816_plain_sync_applies_later_content_of_interrupted_correction.py`
- `test_interrupted_withdrawal_is_finished_only_by_its_own_command` in `tests/datasets/test_dataset_sync_faults.py`
