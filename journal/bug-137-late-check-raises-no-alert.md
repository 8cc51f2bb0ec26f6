# Bug 137: no metric shows a file that only a later night's check finds

State: fixed

Found by the model tester "operations" (find 16), on 2b3457f.

## Symptom

A bad, grown or removed file of a preceding night gave exit status 4, and every metric stayed 0.

## Cause

The check ends in a refusal, which creates no job.

## Fix

The refusals that bug 87 records include those of late jobs, under their night's first output.

## Cost

None beyond bug 87.

## Tests

The last step of `test_refused_night_is_shown_until_its_command_is_accepted` in `tests/integration/test_nightly_monitoring.py`. Before the fix, the metric did not exist. The original script passes.
