# Bug 199: on S3, a manifest of deleted ranges counts as a job's success

State: fixed

Found by the model tester "commit3" (find 9), on 8a24cca. Release 1.2 has it too.

## Symptom

A leader was killed while its manifest was on its way. A user deleted the unfinished output, and the request then arrived. `wait` exited 0 for an output without a range.

## Cause

The successor compared a decided job's manifest only with the log.

## Fix

On a store, it also lists the output. If a file that the manifest names is absent, the job fails with `output_exists`, which says to delete the manifest, and no remaining file is deleted. A repeat writes the ranges again.

The first fix checked only the ranges, so a job succeeded without its checksum file or input list (model tester "commit4", find 4). A job of a restored state now has the same check.

## Cost

One listing when a job finds its manifest instead of publishing it.

## Tests

`test_manifest_of_deleted_ranges_is_no_success` got exit status 0 before the first fix, and both cases of `test_manifest_of_deleted_metadata_is_no_success` before the second. The scripts of both finds pass.
