# Bug 158: a file that is emptied, or overwritten with a sorted file, after the seal is in no list

State: fixed

Found by the model tester "core" (find 12), on 2b3457f.

## Symptom

With `--exclude-sorted`, such a file was not in `changed_files`, and the nightly command exited 0 with its old records.

## Cause

The exclusion removes empty and sorted files from the commit's listing, which then took the file for deleted.

## Fix

The exclusion reports the removed files that the job has mapped with other content, and the commit compares them like any modified file. Keeping them in the listing was rejected: a seal would then sort the copy.

## Cost

One pass over the job's files in each listing with `--exclude-sorted`. No read.

## Tests

Both cases of `test_sealed_file_that_is_replaced_by_a_skipped_one_is_changed` failed on 1.2 with empty `changed_files`. The tester's script passes, also with `--copy`.
