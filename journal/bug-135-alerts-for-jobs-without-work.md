# Bug 135: alerts stay on for jobs that have no work left

State: fixed

Found by the model tester "operations" (find 10), on 2b3457f.

## Symptom

The nightly commands exited with status 0, but `rangesort_job_failed` stayed 1. After an empty day, `rangesort_job_prepared` stayed 1, and the command that the alert advises was refused.

## Cause

`JobAdmission::continue_job` (`src/scheduler/jobs/job_admission.cc`) returns the refusal (`all_sorted`, `no_files`) and leaves the job open. `check_not_empty` (`src/input/input_selection.cc`) lets `--prepare` create a job without files.

## Fix

A command without `--prepare` cancels its output's stopped job if all its input is sorted, or if it finds no records and the job has none either. A job whose files have all vanished is kept, because their mount may be absent.

## Cost

None.

## Tests

In `tests/integration/test_nightly_stopped_jobs.py`, `test_no_job_counts_as_failed_once_its_bad_file_is_given_up` and `test_no_job_counts_as_prepared_after_a_night_without_files` found the metric at 1 before the fix. `test_prepared_job_is_kept_while_its_files_are_missing` has the nearest other case.
