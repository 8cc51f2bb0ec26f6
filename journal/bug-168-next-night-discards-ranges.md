# Bug 168: a failed night loses its ranges once a neighbouring night is published

State: open

Known issue: A failed night that has a late file writes all its ranges again if a neighbouring night is published before the repeat. The output is correct; to keep the ranges, repeat the failed night first.

Found by the model tester "core" (find 16), on 2b3457f.

## Symptom

All 200 ranges were written again, although none of the job's files had changed.

## Cause

`JobAdmission::continue_job` (`src/scheduler/jobs/job_admission.cc`) compares the list of excluded outputs, which the nightly script extends, instead of its effect on the input.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_operations.py`: `test_failed_night_keeps_its_ranges_after_the_next_night_is_published`. It covers the next night, not a new late output in the window.
