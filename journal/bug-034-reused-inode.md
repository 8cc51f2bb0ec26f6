# Bug 34: a new file that reuses a sorted file's inode is not reported as late

State: fixed

Found by the model tester "leads" (find 4), on 2b3457f.

## Symptom

During the reduces, a file was deleted, and another arrived with the same size, modification time and inode. No list named it, and the night was called complete.

## Cause

`find_late_urls` took those three attributes for a rename.

## Fix

Only the full version proves a rename. Otherwise the commit's listing compares the new files with the digests of the missing ones, by the rule of `--exclude-sorted`. Listing every renamed file as late was rejected, because readers would warn about it for ever.

## Cost

The commit's first check gets the digests, which takes one more pass over the maps' results in every job. Only if files are both missing and new, the coordinator reads the heads of the new ones, and all of each that has a missing file's head. If more than 4 GiB are missing, it reads nothing: renamed files are then `late_files`, and a late job skips them.

## Tests

`test_file_with_the_inode_and_time_of_a_sealed_file_is_late_unless_it_is_equal` failed on 1.2 with empty `late_files`; its other case is a plain rename. The tester's script passes.
