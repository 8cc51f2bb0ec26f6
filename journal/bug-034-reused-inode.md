# Bug 34: a new file that reuses a sorted file's inode is not reported as late

State: fixed

Found by the model tester "leads" (find 4), on 2b3457f.

## Symptom

During the reduces, a file was deleted, and another arrived with the same size, modification time and inode. No list named it, and the night was called complete.

## Cause

`find_late_urls` took those three attributes for a rename.

## Fix

Only the full version proves a rename. A new file that has only those three attributes of a missing one is read, and compared with its digest. Listing every renamed file as late was rejected, because readers would warn about it for ever.

The first version took any new file with a missing file's checksum for renamed. The simulator refused that in 3 of 2,000 seeds, after 400 had passed: its checker expects every file that no rename explains to be named.

## Cost

The commit's first check gets the digests, which takes one more pass over the maps' results in every job. The coordinator reads the files that were renamed on POSIX after the seal, which delays the commit. A limit of 4 GiB was removed: the model tester "proof" (find 6, on 7398888) showed that a larger file stayed in `late_files` for ever.

## Tests

`test_file_with_the_inode_and_time_of_a_sealed_file_is_late_unless_it_is_equal` failed on 1.2 with empty `late_files`; its other case is a plain rename. `RenamedFilesTest.RenamedFileOfOver4GiBIsNotLate` covers the limit. Both testers' scripts pass.
