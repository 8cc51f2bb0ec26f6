# Bug 985: night committed without its command hides a gap

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 reports no absent date at all, so this is a remainder of bug 543.

## Symptom

If the night after an absent date is committed by a printed step, or by a job that outlives its command, that date is not `missed`, and `--strict` passes without it.

## Cause

Gaps were recorded only at the end of a command, and only from its `--input` and `--output` templates.

## Fix

`record_gaps` takes the series from the log, and runs before the job of each first output is submitted. A partition counts from its `begin`. See [the decision](dataset-plans-and-jobs.md).

## Cost

A date that has files but whose job fails now makes the dates before it `missed` too. A backfill shows its later dates as `missed` until it has sorted them.

## Tests

- `tests/reproductions/dataset-leads/bug_985_interrupted_sync_records_no_missed_date.py`
- `tests/reproductions/dataset-leads/bug_985_step_records_no_missed_date.py`
- `test_job_that_outlives_its_command_leaves_no_unreported_gap` in `tests/datasets/test_dataset_sync_faults.py`
