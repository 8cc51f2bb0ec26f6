# Bug 260: a corrected file of a moved input is sorted beside its old content

State: fixed

Found by a model tester.

## Symptom

With `--changed-files replace`, the exit status is 0 and a read has both contents in three cases. The manual promises a file's history "if at least one is unchanged", which holds in each.

1. The first 16 files of the recorded size are corrected, and the 17th is unchanged.
2. The partition's only file is corrected, and the other partitions are unchanged.
3. The corrected file reaches the new directory after the first sync of it.

A correction that overlaps its old content is pending instead.

## Cause

`find_relocated_files` in `src/sync/input_relocation.cc` (1) compares at most `kStorageConcurrency` files, (2) takes its evidence from one partition, and (3) considers only an input URL that the partition has not recorded yet.

## Proposed fix

1. Compare in batches until a file is equal.
2. Make a file pending if it has a recorded relative path and the partition has no evidence, once another partition has moved between the same templates.
3. Write the aliases for all movable rows, listed or not, so that a later file finds its row.

## Fix

A file with a recorded name and other content is pending, whatever the other files are. A declared move covers all recorded files, listed or not. See [moved inputs](moved-inputs.md), which replaced the proposal.

## Tests

In `tests/datasets/test_dataset_moved_input.py`: `test_other_content_in_a_new_directory_is_pending_until_the_printed_declaration`, `test_declared_move_covers_many_files_and_those_that_arrive_later`.
