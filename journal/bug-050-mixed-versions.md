# Bug 50: a writer that uses `mmap`, `O_DIRECT` or the mount's server gives an output of two mixed versions

State: continued

What release 2.0 left of it is [bug 796](bug-796-stalled-overwrite-mixes-two-versions.md).

Known from the journal (K2), and reproduced by a model on 2b3457f.

## Symptom

A file was rewritten through a shared mapping between two maps. The job exited with status 0, and its output had 94,061 old and 1,405,939 new records. The other writers had the same effect.

## Cause

A version consists of a file's size and times. A store sets the times only if its page is clean, and a write only when it starts. sshfs shows no change time.

## Fix

Each read first writes back the dirty pages of its interval (`sync_file_range`). A later store to any byte that was read then changes the version, so the file is read again. The call needs only read access. `fdatasync` was rejected, because it flushes the device's cache even for a clean file.

That does not cover tmpfs, which has no writeback, a mount's server, or by reading, overlayfs. A direct overwrite holds only a shared lock of the inode, so `SEEK_DATA` does not wait for it. After the last map, a job therefore reads each POSIX file again whose change time is at most 60 s before the job's start, and maps it again if the digests differ (`JobExecution::try_finish_second_read`). Two equal reads show a content that the file really had. The 60 s cover one system call, and the writeback interval of a mapping.

The model tester "commit2" found three faults in that read:

- It skipped a file that `--prepare` had read during the write, if the job came over 60 s later. The log now has the time at which each split's map stage began, and the 60 s count from it too.
- It mapped all files between the first and the last changed one again. It now names each file.
- Read errors on three workers of one host counted as a change. A comparison, and a verification of a range, now first try other hosts.

The second read also delayed the seal's listing by its retries of renamed files, while lost maps of these files kept failing (`test_worker_loss_after_a_change_of_sealed_files_costs_its_runs_and_those_files`, in about one run of four). The listing now starts at the first failed read.

A mapping on tmpfs or overlayfs can be older than that minute, and a writer on an sshfs server can restore the modification time. A map therefore reports whether its split has a file on one of these three types (`MappedSplit.needs_second_read`), and such a split is always read again. Doing so for all versions with whole seconds was rejected: that would include file systems that have a real change time.

The rest is open:

- A write that stalls through both reads leaves a file with the same bytes and attributes as a finished one, which must be sorted. Only a local read lease could tell them apart, and it has the defects listed for [bug 23](bug-023-preallocated-upload.md).
- A cache of the mount may answer the second read.
- Another mount that hides a write from the times has the attributes of one whose file is unchanged. Only a second read of all POSIX input would cover unknown types, which would defeat every preparation. This was not built.

The model tester "review2" (find 8) showed that a file that changes after a failed second read costs one more reconciliation and up to three futile map attempts, since the early listing is then stale. The output is right.

## Cost

One more system call for each read of a POSIX file. Input that is not yet on disk, usually that of the last 30 s, is read only as fast as its disk writes.

POSIX input of the last minute is read and hashed twice, between the maps and the rebalancing. That is all input of a job that directly follows `generate`. S3 is not affected. A job also reads the files again that were under a minute old at their preparation. All input on tmpfs, overlayfs or sshfs is read twice, whatever its age, also after a preparation. A map resolves the path of each POSIX file once more, and a logged split on those mounts has 2 more bytes.

The protocol has a new flag, and each logged split an optional field of 7 bytes.

## Tests

`test_rewrite_through_dirty_mapped_pages_gives_the_new_version` got mixed records on 1.2. The original `mmap` script can no longer set up its trigger, a rewrite that keeps the change time; without that condition it gets exactly the new version. The tmpfs and sshfs tests of `tests/faults/test_second_read.py` got mixed records before the second read. Both forms of the `O_DIRECT` script stall their write, and still fail. `tests/known_bugs/test_known_unfinished_writes.py` has the expected failure for that. The case of an old file on sshfs, and `test_rewrite_through_an_old_mapping_gives_the_new_version` (marked `large`), got the old records on 46b7c4b.

`test_files_between_two_changed_files_are_not_mapped_again` and `test_read_errors_of_one_host_are_no_change` found needless reruns before the later fixes. `FileThatWasRecentAtItsPreparationIsReadASecondTime` covers the preparation.

## What closed it

A file whose overwrite has stalled halfway, and a finished file with that mix of records, have the same bytes and attributes for as long as the stall lasts. No wait is long enough, and a third read sees what the second saw. The manual requires a rename or a checksum file; the mix has neither the old hash nor the new one. For a divided file, the seal compares the record checksum of the hashed read with that of the maps. The tests are `test_checksum_file_shows_a_stalled_direct_write` and `PartsThatDifferFromTheReadThatConfirmedTheirHashAreMappedAgain`.

## Independent review

By a model that did not write the above. It considered a lease or `/proc/locks` to find the writer. Neither shows one that has died, or is on another host, and the file is then the same for ever. It replaced a sorted file before and after its checksum file, with `dataset sync --changed-files replace` on POSIX and MinIO: the dataset kept the old records until both agreed. Verdict: the requirement stands.
