# Bug 135: alerts stay on for jobs that have no work left

State: open

Known issue: After a bad file is given up, its failed late job keeps `RangesortJobFailed` firing for 48 hours, and a day without files leaves a prepared job and its alert. `cancel` that job.

Found by the model tester "operations" (find 10), on 2b3457f.

## Symptom

The nightly commands exited with status 0, but `rangesort_job_failed` stayed 1. After an empty day, `rangesort_job_prepared` stayed 1, and the command that the alert advises was refused.

## Cause

`JobAdmission::continue_job` (`src/scheduler/jobs/job_admission.cc`) returns the refusal (`all_sorted`, `no_files`) and leaves the job open. `check_not_empty` (`src/input/input_selection.cc`) lets `--prepare` create a job without files.

## Fix

Not attempted yet.

## Tests

Expected failures in `tests/known_bugs/test_known_operations.py`: `test_no_job_counts_as_failed_once_its_bad_file_is_given_up`, `test_no_job_counts_as_prepared_after_a_night_without_files`. They read the metrics, and do not evaluate the alert rules.
