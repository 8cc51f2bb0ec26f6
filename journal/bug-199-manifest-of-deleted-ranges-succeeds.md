# Bug 199: on S3, a manifest of deleted ranges counts as a job's success

State: partly fixed

Known issue: On S3, if a job's checksum file or input list is deleted while its leader is dead and its manifest is still on its way, the job succeeds with an output that fails `verify`. Cancel a job before you delete its files; delete such an output, and sort again.

Found by the model tester "commit3" (find 9), on 8a24cca. Release 1.2 has it too.

## Symptom

A leader was killed while its manifest was on its way. A user deleted the unfinished output, and the request then arrived. `wait` exited 0 for an output without a range.

## Cause

The successor compared a decided job's manifest only with the log.

## Fix

On a store, it also lists the staging directory. If a range is absent, the job fails with `output_exists`, which says to delete the manifest, and no remaining file is deleted. A repeat writes the ranges again.

## Still open

The model tester "commit4" (find 4) deleted only the checksum file, or the whole unfinished output of a job without ranges, before the delayed request arrived. `wait` exits 0 and `verify` 1; without the checksum file, `read` fails too. `has_listed_ranges` checks only the ranges. Release 1.2 has the first form too. No repair was attempted.

The expected failure is `test_manifest_of_deleted_metadata_is_no_success`, in both forms. Of the output without ranges, it deletes only the input list.

## Cost

One listing when a job finds its manifest instead of publishing it.

## Tests

`test_manifest_of_deleted_ranges_is_no_success` got exit status 0 before the fix. The original script passes.
