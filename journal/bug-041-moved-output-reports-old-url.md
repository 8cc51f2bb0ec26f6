# Bug 41: the command for a moved output reports the old URL

State: fixed

Found by the model tester "coordinator" (find 8), on 2b3457f.

## Symptom

After `mv current monday`, the command for `monday` reported `"output": "current"`, which by then
held other records.

## Cause

The job was found by the manifest's id, and its status came from the old request.

## Fix

The reply to a submission names the submitted output, and the client keeps that name. `status
JOB_ID` still names the URL that the job wrote.

Rejected: changing the record's URL. An output may also have been copied, and on S3 cleanup would
then take the original's files for unlisted ones.

## Cost

None.

## Tests

`test_command_for_a_moved_output_reports_its_own_url` got the old URL before the fix. The original
script passes.
