# Requests for a dataset and for earlier outputs

## Problem

The coordinator touched every range of earlier outputs (bugs 772 and 773), and a sync made its requests one after another (780). On 128 VMs, before these changes, `submit` took 41.6 s and the same night as a second night 85 s. Its seal took 32 s, and an export spent 9 to 14 s on HEADs three times.

## Measurement

MinIO behind a proxy that delays each request by 0.1 or 0.2 s, with the state in the store, 8 gzip files and 4 ranges a night. A figure is the command's duration in round trips, from one run; other runs differed by up to 7. Other changes shortened `submit` meanwhile, so the column that counts is the difference.

| Measured | `submit` | Sync after 1 night | Difference | After 31 nights | Difference |
|---|---|---|---|---|---|
| Before | 58 to 62 | 224 | 166 | 598 | 536 |
| Steps 1 to 4 | 60 | 132 | 72 | 384 | 322 |
| Steps 5 and 6 | 47 | 100 | 52 | 108 | 62 |

With 32 nights as input, an export went from 652 trips to 119, and a merge of a glob from 872 to 127. Those include changes of the reducers. The coordinator's requests for range files went from 1,200 to 0 in an export of 400 ranges, and from 800 to 0 in the seal after such a night.

## Changes

Each gain is counted in the traces of those runs, for one earlier night.

| Step | Gain by itself |
|---|---|
| 1. Reducers return the range samples, and the commit stores them beside its entry | 5 trips, and 2 for every 16 ranges of the previous night |
| 2. The end of the log is read in one round: block listing, next entry, entry 0, newest entry and receipts | 3 of 4 trips for each of 12 reads |
| 3. The coordinator keeps a transaction's log, and opens it during the input's listing. The client opens it once, and does not read it again to find that it needs no change. | About 50 |
| 4. The claim requests indexes, tables and samples together, up to 96 files or an estimated 128 MiB, and writes its three files together | 6, and 3 for each further night |
| 5. The client plans up to 32 partitions at once | 5 for each earlier night |
| 6. The check of earlier outputs runs beside the job, the store's probe beside the leader's confirmation, and the deletion of leases beside the last check | 12, and more with larger or more outputs |

After those runs, the client stopped listing the output that its job has just committed on a store: 1 trip here, and 1.5 s on VMs with 4,000 files.

Listings pin ranges from the store's listing. See [bug 773](bug-773-export-requests-every-range.md).

A later pair of runs, with a delay of 0.3 s and one earlier night, measured three more steps. The sync went from 101 trips to 92, the export from 71 to 59, and `submit` took 47 and 48. The machine was overloaded, so the gains are counted in the traces. The seconds are calculated from the traces of 128 VMs.

| Step | Gain by itself |
|---|---|
| 7. A job whose URLs all name a dataset's version, as an export's do, lists them neither in its seal nor in its commit | 11 trips, and 2 for each further 1,000 files of an output. On VMs about 3 s in the seal, and 2 s by which the commit's listing outlasted its check. |
| 8. The lease is deleted beside the search for further files | 3 trips; 0.8 s on VMs |
| 9. The search for new outputs does not read the log's end again, unless it finds one | 1 trip; 0.25 s on VMs |

## What keeps each safe

- **One round for the log's end.** The serial order showed that a 404 came from the dataset's root, unless an outage ended between two requests. Now an outage has to begin or end within one round, and the listing is a second witness. A file system keeps the serial order. Each append still follows such a read, and checks absence before its conditional PUT.
- **The cached log** is confirmed before each use. The first version skipped the receipts, which only `open` read, so a writer could have replaced an entry that was lost since. Every read of the end now checks them. Any error drops the cached log.
- **An early plan** counts only at the version for which it was made. It stops before it reads a late file, because 32 partitions that each read files and tables would multiply the memory.
- **An early check** never ends an entry of damage, and is repeated after an outage.
- **An export's single listing.** The later listings were first kept to report corrections, but they opened the pinned version, which gains none. `--strict` and the warnings describe that version at the submission. Each record that is read is compared with the manifests' checksums, so a deleted or replaced range fails the job, as it always did after the seal. The command then names a vacuum as the cause. The seal still lists after a failed map. A vacuum or change after the last read no longer gives an `input_warning` or `changed_files`: the output is that version anyway.

## Not taken

- **The store's probe beside the first listing.** It was built, and gained nothing: the leader's confirmation, which already hides the probe, takes as long. Confirming that early would make a night without files wait for an absent cluster.
- **Using the commit's listing as the client's search for further files.** On VMs it began 10 s earlier, so the command would miss the files of that time.
- **Concurrent pages in an export's first listing**, from the manifest's names: about 0.6 s for a night on VMs (calculated), for a second read of each manifest.
- **Appending without reading the end first.** The conditional PUT detects a stale writer, but not a root that was deleted or replaced.
- **Receipts in the background** would save 6 trips, and widen the time in which a lost entry goes unnoticed.
- **Sampling in the read-back.** It is skipped with `--trust-upload-checksums`, and its result is not durable.

Wrong guesses: a table has about 1 KiB for each file only with small files. The VMs' table of 2,000 large files had 14.6 MB, so the read-ahead's estimate has a second term. And a file system was assumed to need no cached log, until a withdrawal of 50,000 files showed it parsing large entries six times. The client seemed to list the previous night's files twice, but the second listing is the coordinator's repeated cleanup, and neither delays the job.

## What stands in the way

The aim was at most 20 trips more than `submit`, and it is missed: 52 to 62 remained after step 6, and 44 with one earlier night in the last run. At 0.2 s each that is 1.25 to 1.3 times a job of 43 s; at the 15 to 50 ms of the VMs' idle store it is under 1.1 (both calculated).

- Four entries (begin, claim, renew, commit) take 5 trips each: the end of the log, and an absence check and a PUT for both the entry and its receipt. That alone is 20.
- The client needs about 16 before `begin`, to read the log, search for outputs and partitions, list the input and probe the store. It needs about 10 afterwards, to search for further files and check the new output.
- The claim still compares with the tables of 31 nights on one core: 0.14 s for each on one cluster of VMs, so 4 s by calculation. On a slower one, the comparison with a single night and its ranges took 2 s; it was not profiled.
- Each night's input is listed in serial pages of 1,000 keys, and at most 200,000 known files at once. 50,000 files in each of 31 nights take about 400 trips before the job (calculated, not run).
