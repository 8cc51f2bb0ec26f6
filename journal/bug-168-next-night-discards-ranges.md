# Bug 168: a failed night loses its ranges once a neighbouring night is published

State: fixed

Found by the model tester "core" (find 16), on 2b3457f.

## Symptom

All 200 ranges were written again, although none of the job's files had changed.

## Cause

`JobAdmission::continue_job` (`src/scheduler/jobs/job_admission.cc`) compares the list of excluded outputs, which the nightly script extends, instead of its effect on the input.

## Fix

A further excluded output counts by its effect: the job keeps its ranges unless that output holds one of its files, or adds a skipped copy or a removed source to the listing. Dropping an output still needs a new listing, since the job may have skipped a file for it.

## Cost

None.

## Tests

`test_failed_night_keeps_its_ranges_after_the_next_night_is_published` in `tests/integration/test_nightly_stopped_jobs.py` wrote all ranges again before the fix.
