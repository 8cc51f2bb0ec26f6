# Bug 406: a repeated export fails after a vacuum

State: fixed

Found by a model tester.

## Cause

The command submitted the job of the export's version again, and the manifests of that job's input were gone. It exited with status 1, although the export was intact.

## Fix

If the existing export has the totals of the selected partitions and its version has been vacuumed, the command checks its range files and reports the job from its manifest. While the version is readable it still submits, since that also finishes the job's cleanup.

## Test

`test_repeated_export_keeps_its_version_while_the_records_are_equal`
