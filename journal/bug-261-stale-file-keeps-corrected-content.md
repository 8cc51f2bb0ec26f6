# Bug 261: a stale file in the former input keeps corrected content

State: fixed

Found by a model tester's random sequences: 3 of the 9 with a copied input, and none of 48 others.

## Symptom

The input is copied, and both directories stay. In the new one, `a.dat` is renamed to `b.dat`, and after a sync `b.dat` is corrected. The exit status is 0, and a read has both contents. So it has if `a.dat` and its copy `b.dat` are corrected in two syncs.

## Cause

`PartitionPlanner::make_lookup_options` in `src/sync/partition_plan.cc` ignores a holder in a former directory only if it has the relative path of a file that this plan reads. The former `a.dat` therefore counts as a listed alias. `cover_equivalent_files` has the same limit.

## Proposed fix

A file in a former directory holds no content once the partition has a row for its relative path in a present one. Keep the retraction from releasing its aliases whenever such a holder is listed.

## Fix

A correction is pending while its old content is in a directory that may be a copy. After a declared move, the former files keep no content alive. See [moved inputs](moved-inputs.md), which replaced the proposal.

## Tests

In `tests/datasets/test_dataset_moved_input.py`: `test_stale_file_of_another_name_keeps_no_corrected_content`.
