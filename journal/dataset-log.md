# The dataset log

## Problem

Up to release 1.3, the nightly script and about 4,500 lines of C++ inferred which file had gone into which night, from directory names, the first records of files, and mount tables. Different histories leave the same evidence. Three rounds of patches left 59, 55 and 59 bugs open. A file that was six days late stayed unsorted through 23 commands with exit status 0, and a read during a correction returned 3.02 of 4.02 million records without a warning.

## Invariants

| | |
|---|---|
| D1 | In every version, the records of each committed source are in exactly one live output, for any number of writers and crashes. |
| D2 | A read returns one committed version. |
| D3 | Records leave only by a logged declaration. An absent file, directory or mount is no deletion. |
| D4 | After a sync with exit status 0, every accepted file of every live partition is in the dataset. |
| D5 | Whatever a partition lacks is in the log. |
| D6 | The engine knows datasets through one interface, `JobTransaction`. |

## Who writes the log

| Option | Verdict |
|---|---|
| The client commits a finished output, and discards it after a conflict | Rejected. The loser is visible to `cat`, and one re-sent file would cost a second sort of the night. |
| The client prepares a job, claims its digests, and submits it again | Rejected. The engine would need no interface at all, but a killed client would leave the night unpublished, and the digests of 1.4 million files would cross the client protocol. |
| **The client appends `begin`; the coordinator claims, renews and commits** | Chosen. The calls sit in storage operations that are already repeated after an unknown outcome, so the scheduler needs no state for the `commit` entry. |

None of the rejected options was built.

## One rule for conflicts

`Log::append` takes a function from the head to an entry, and calls it again if another writer was first. Each entry is thus computed from its exact predecessor, and no code asks whether two entries commute. The cost is a repeated classification under contention, which needs two clusters at their seals within a second.

The same loop is the abort protocol. An aborter stops the publishers inside that function. A publisher appends `renew` between its permit and its decision. If the renewal comes first, the aborter's append loses, and it stops the publishers again. If the abort comes first, the renewal is refused. `renew` is a change of its own because a repeated `claim` could carry thousands of pending files.

The structural rules are in `apply_entry`, which writers and readers share. One of them is arithmetic: an output's count and checksum must equal those of its table, plus the superseded outputs, less the retractions. A wrong rebuild therefore cannot be committed, whatever the classification did.

A rebuild supersedes adjacent outputs and takes their position. With one superseded output only, a corrected file could not come after the late outputs among equal keys, and two files of two outputs would need two versions.

## Formats

Entries are JSON, because an operator reads them when something has gone wrong. Protobuf's own JSON mapping writes paths in base64, so 110 lines of reflection write them as the manifest does.

Tables and checkpoints are binary. Estimated, not measured: a night of 50,000 files has 66 MB of summaries as hex in JSON, and a claim reads 31 nights. The two indexes are separate files rather than sections of one, so that each is one request with one checksum.

## Finding the end of the log

Reading until the first absent entry takes a deleted entry for the end, and lets the next writer fork the history. So a reader also searches the rest of the block of 100.

`bench/micro/dataset_log_benchmark`, 100,099 entries, a checkpoint of 3.4 MB, ext4, clang `-O1`, five opens each on a busy machine:

| Search | Seconds to open |
|---|---|
| A listing by prefix, which on a file system reads the whole directory, twice | 0.62 to 0.82 |
| **A listing on a store, and up to 100 `stat` calls on a file system**, and one copy of the snapshot fewer | 0.12 to 0.14 |

With g++ `-O3` on an idle machine, 15 opens in three runs took 0.033 to 0.074 s.

The wrong guess was that 100,000 names cost 40 ms. The first version also searched the block of the next entry, and so missed a deleted entry 99 when checkpoint 100 was absent too; its unit test found that.

The loss of all newest entries cannot be seen in the log. The outputs of those entries remain, and their manifests name the dataset. [Receipts](bug-341-lost-entry-without-output.md) were added later.

## Cost for the main job

20 GB of gzip depot files to zstd ranges on MinIO, 32 cores, one worker killed, a standalone job. Four alternating, verified runs of each commit on an idle machine:

| Commit | Wall s | CPU s/GB |
|---|---|---|
| 1.3 (`4a1a11f`) | 11.75, 12.05, 12.53, 11.92 | 9.75, 9.73, 9.89, 9.71 |
| With datasets, the overlap rule and the new input checks (`c41f1e78`) | 12.51, 12.14, 11.78, 10.33 | 10.27, 10.01, 9.70, 9.40 |

The medians are 11.98 and 11.96 s. An earlier comparison gave 11.2 and 12.6 s, but only the new commit's runs followed other benchmarks there. No change was timed by itself, and the job was not timed through `dataset sync`.

## Vacuum

It logs the release, deletes the files that the manifest lists, then the manifest, and logs the end. Deleting the manifest first would forget the list after a crash, and deleting the whole directory could take a user's files. Without the second entry, each vacuum would read the manifest of every output that was ever released.
