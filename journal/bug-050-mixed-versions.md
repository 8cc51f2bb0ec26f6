# Bug 50: a writer that uses `mmap`, `O_DIRECT` or the mount's server gives an output of two mixed versions

State: partly fixed

Known issue: The output can mix two versions of a file that is overwritten during the job by one long `O_DIRECT` write, through `mmap` on tmpfs or overlayfs, or on the server of a mount by one long write, by `mmap` or with its modification time restored. Write the new version as `NAME.part` and rename it, with a new modification time.

Known from the journal (K2), and reproduced by a model on 2b3457f.

## Symptom

A file was rewritten through a shared mapping between two maps. The job exited with status 0, and its output had 94,061 old and 1,405,939 new records. The other writers had the same effect.

## Cause

A version consists of a file's size and times. A store sets the times only if its page is clean, and a write only when it starts. sshfs shows no change time.

## Fix

Each read first writes back the dirty pages of its interval (`sync_file_range`). A later store to any byte that was read then changes the version, so the file is read again. The call needs only read access. `fdatasync` was rejected, because it flushes the device's cache even for a clean file.

The rest is open. tmpfs has no writeback, a mount's client cannot reach the server's pages, and by reading, overlayfs does not pass the call on. A direct overwrite holds only a shared lock of the inode, so `SEEK_DATA` does not wait for it. Two remedies were considered and not built:

- A read lease would show a local writer, but has the defects listed for [bug 23](bug-023-preallocated-upload.md).
- A second read at the seal would find a rewrite that has ended, but not a write that is still stalled. It would read all recent input twice, and sshfs with a restored time does not show which files are recent.

## Cost

One more system call for each read of a POSIX file. Input that is not yet on disk, usually that of the last 30 s, is read only as fast as its disk writes.

## Tests

`test_rewrite_through_dirty_mapped_pages_gives_the_new_version` got mixed records on 1.2. The original `mmap` script can no longer set up its trigger, a rewrite that keeps the change time; without that condition it gets exactly the new version. The `O_DIRECT` script and both sshfs variants still fail. `tests/known_bugs/test_known_unfinished_writes.py` has expected failures for tmpfs, `O_DIRECT` and sshfs.
