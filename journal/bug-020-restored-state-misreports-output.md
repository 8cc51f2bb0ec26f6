# Bug 20: after a state restore, a repeat answers from the backup

State: fixed

Found by the model testers "coordinator" (find 4), "operator" (find 10) and "history" (H2), on
2b3457f.

## Symptom

With a backup from before the publication, a repeated command reported the backup's size and file
lists, refused a correct `--expect-records`, and accepted changed input.

## Cause

A command was compared with the manifest only if the job was not open in the state. A job that found
its manifest became `succeeded` without taking anything from it.

## Fix

A command is always compared with a manifest that it finds. A job whose log lacks the commit takes
its request, sizes and lists from the manifest (`merge_published_job`), whether a submission, its
own start or its cleanup finds it. The latter two first check that the listed ranges exist.

## Cost

One read of the input list and one listing of the output, only after a restore.

## Tests

`test_repeated_command_is_answered_from_the_manifest` (exit 2),
`test_repeated_command_refuses_other_content` (exit 0) and
`test_job_that_finds_its_manifest_reports_its_lists` (the backup's lists). The three original
scripts pass.
