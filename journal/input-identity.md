# The identity of input files

## Problem

Release 1.0 pinned a POSIX file by size and modification time. `cp -p` or `mv` of a file with the same two over an input during the maps gave exit status 0 and an output that matched neither version. The opposite case was wasteful: on S3, the same bytes uploaded again with another ETag failed the job.

Pinning the inode and the change time too finds every replacement, but also `chmod`, a backup's hard link and an identical upload. So a version can only raise the question, and content has to answer it.

## The digest

The record checksum is a sum, so it cannot see a reordering, and a stable sort depends on the order.

| Option | Result |
|---|---|
| A hash of the bytes of each split | A second pass, not additive, and a split of small files cannot say which file changed |
| Sum of hash x (2 x index + 1) | Linear, so `abba` and `baab` collide for any records a and b |
| Sum of a quadratic mix of hash + constant x index, for each extent | Chosen. One 128-bit multiplication per record, on the hash that the map has anyway. All 34,650 orders of 12 records of three values differ. |

The index is that in the file, so extents add up to a digest of the file that is independent of the plan. The input list stores it, and a later submission can compare by content.

## Pin first, or compare first

The first design pinned the new version at once, marked the file's runs as unconfirmed and reran their maps. It was dropped on paper:

- A rerun with other content replaces the stored run under the same name while reducers read it.
- A mismatch at the commit needs the old pin back, to publish the earlier content with a warning as 1.0 does.
- `chmod -R` would double the scratch space.

`InputRecheck` compares first, with tasks that only read, and logs the new version afterwards. The recorded runs therefore always hold the content of the pinned versions. A takeover needs none of its state, and at worst repeats the reads. Maps in flight are covered by two rules: a first copy counts only if it was read from the versions pinned now, and a run that is recorded during a comparison joins it.

Digest tasks must take memory from waiting reducers, as maps do. Otherwise reducers wait for a lost run, whose map waits for a comparison, which waits for a slot.

A mismatch during the maps could also have invalidated the counts and ranges and continued. The job fails instead, as for another size: its input is being rewritten, and nothing says that this has ended. Only a job that is submitted again with other content is planned again, which matches the new job of 1.0.

## Mistakes

- Publishing and cleanup link and unlink range files, which updates their change time. Readers therefore pin without it, and the commit compares it only before its first decision.
- A job that has pinned a partly read file again fails if another file has other content, because the whole input may have been replaced. In 2 of the simulator's first 1,200 seeds, that happened after a commit decision: the job could then be neither published nor cancelled. The rule now ends at the decision.
- A digest task that kept failing made its files count as changed in every phase. In 3 of 2,000 seeds, a job with unchanged content then failed with `input_changed`. Before the commit, it now fails with the task's own cause.

## The commit's listings

On S3, 1.0 listed the output three times in a commit. The check now lists it once, beside the input. The publisher lists again only if more time has passed since then than that listing took: any earlier, a second listing could at best halve the age of what it knows. With a few ranges it always lists; with thousands, only after a pause or a retry.

Cleanup used to keep what the current manifest listed, and so deleted a finished job's files once another job's manifest stood at its URL. It now keeps what any commit record of the job lists. The record holds 8-byte hashes of the URLs, because it stays for as long as the job's history: 16 KB for 2,048 ranges.

## Inode numbers

Release 1.1 compared inode numbers between hosts, and between a staged file and its hard link. FUSE and CIFS mounts number inodes in the order of their lookups, so jobs failed after all their work. On unionfs, even two links of one file differ.

A read now compares the size and both times. The difficult case is a staged file that an interrupted publication has linked, which updates its change time.

| Option | Result |
|---|---|
| Compare only the modification time after the commit decision | Not built: it misses a replacement that restores that time. |
| Accept an equal change time or an equal inode | Not built: a successor on another mount would rerun every linked range. |
| Compare the content | Not built: the coordinator would read the whole output. |
| Excuse another change time only if the file has a second link | Chosen. A replacement has one link. The publisher checks before it links, and removes the link if the file changed meanwhile. |

An inode number is compared only between a path and an open descriptor on one mount, where it is stable.

Storage without hard links stays refused. Copying the ranges would be easy, but such storage is usually a mounted bucket, which renames a directory one file at a time. A reader could then see the manifest before the ranges.

## Times in whole seconds

unionfs had stood in for sshfs. On the real one, files that were rewritten at equal size in the second of their
previous write kept their versions. In 5 of 12 runs the job then succeeded with some old and some new files, and no warning.

| Option | Result |
|---|---|
| Wait only if a file's time is recent | Not built: the server's clock may differ from ours. |
| Compare every file's content again at the seal | Not built: it reads the input twice. |
| Wait 2 s after a listing with a change time in whole seconds | Chosen. Every later write gets another time, and every earlier one precedes the maps. |

sshfs also answers listings from a cache for 20 s. With it, a mapped file that was renamed over an unmapped one
failed the job as a duplicate, and a new file went unreported, as one does that arrives after the job.
[The audit in real environments](audit-of-environments.md) has the fix.

## Changes of the input, with their effects and tests

As of release 2.0; from `docs/fault-tolerance.md`.

- A recent POSIX file changes during the maps, but keeps its version: A second read shows it, and it is mapped again. Test: `test_second_read.py`
- Same bytes: sent again, `chmod`, `touch`: The file is read once more. Test: `test_equal_content_after_the_maps_costs_one_read_of_the_file`
- Other content, before the seal or a resumption: That file is mapped again. Test: `test_failed_job_resumes_with_the_current_content`
- Other content or a new file, after the seal: Listed in `changed_files` or `late_files`: `test_manifest_names_input_that_the_output_lacks`
- A lost run's file has changed: The job sorts the new content. Test: `test_map_rerun_detects_a_change_that_keeps_size_and_modification_time`
- The listing for late files is slow, or stalls: The commit waits. After 10 s the job has a `blocked_reason`, and can be suspended. Test: `test_stalled_listing_only_delays_the_commit`
- That listing is refused, or has not succeeded after 15 minutes: `input_warning`: `test_manifest_says_that_the_last_listing_failed`
- A finished job is submitted with other content: It is refused. Test: `test_finished_job_is_compared_with_its_input_by_content`
