# Bug 817: plain sync applies cancelled correction

State: fixed

Class: loss

Found in release 2.0 by the model tester "core".

## Cause

A cancellation reaches the dataset's log only in the cleanup (`coordinator/output_operation.cc`), which waits up to 0.5 s for reducers, and 30 s after a storage error (`scheduler/jobs/staging_cleanup.cc`). Until then `add_open_work` (`sync/partition_sync.cc`) takes the transaction for an interrupted one, the admission creates a new job for it (`scheduler/jobs/job_admission.cc`, `admit_submission`), and the cleanup then skips its abort (`scheduler/context.cc`). By the code, a cancelled withdrawal is finished in the same way.

## Symptom

A sync without `--changed-files replace` that starts just after a correction's job was cancelled applies that correction, with status 0.

## Cause

A cancellation reaches the log only in the job's cleanup, and until then any command took over the transaction's retractions.

## Fix

Records leave only by a command's own declaration. Any other command waits for the running job, or aborts the transaction. See [the decision](dataset-declarations.md).

## Cost

A failed correction or withdrawal loses its work if another sync comes before its repeat.

## Tests

- `tests/reproductions/history/bug_817_plain_sync_applies_cancelled_correction.py`
- `test_interrupted_withdrawal_is_finished_only_by_its_own_command` in `tests/datasets/test_dataset_sync_faults.py`
