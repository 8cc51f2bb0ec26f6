# Bug 32: a correction that keeps size and modification time counts as sorted

State: fixed

Found by the model tester "input" (find 12), on 2b3457f. The case of an unreadable file was known.

## Symptom

`cp -p` of a file with a correction after its 16th record gave `all_sorted`. So did any rewrite with the old size and modification time while the file was unreadable.

## Cause

Two shortcuts ignored the change time, to spare a read after a rename or a `chmod`. Inode and modification time survive a rewrite in place, and ext4 reuses inodes.

## Fix

Only the full version stands for a source's content. Any other file with a source's head is read completely, and an unreadable one is a bad file. Keeping the shortcut for other URLs was rejected, because a correction may be renamed too.

Sources of release 1.0 have neither a change time nor a checksum, so nothing can show such a correction of them.

## Cost

After a rename or a `chmod` of a sorted file on POSIX, each late check reads it once on the coordinator. A `chmod -R` of a night thus costs a read of that night for each check. Renaming a directory, and any copy that keeps an ETag, still cost only the heads.

## Tests

`test_correction_with_equal_inode_size_and_modification_time_is_refused` failed on 1.2 with `all_sorted`, under both names. `test_unreadable_file_with_another_version_is_bad` replaces the test of the old rule, and failed on 1.2 without the file in `omitted_files`. Both scripts pass.
