# Audit of the promises, from outside

A model that wrote none of the code tested the manual's promises with its own driver, which is not in the repository.

## Method

A *history* is one day on 2 to 4 workers and two coordinators. It changes files between preparations, runs urgent
jobs, finishes the job, and sorts up to two rounds of late files. The driver records each command, reply and fault.
In about two thirds of the histories it kills, wipes and pauses processes, and pauses MinIO.

The checker compares each output byte for byte with NumPy's stable sort. Input is raw, or from gzip, pigz, bgzip,
zstd and pzstd, with empty members, skippable frames and seek tables. Bad files have a wrong trailer, a cut, trailing
bytes or a partial record. Records have 20 to 65,536 bytes.

| Code | Passed | On MinIO | Outputs | Faults | Peak RSS above `--memory` | Failed |
|---|---|---|---|---|---|---|
| 5bb761d | 87 | 32 | 247 | 1799 | 10 MiB | 6 |
| 14cf3f8 with the fixes below | 73 | 33 | 205 | 1076 | 11 MiB | 1 |

No history gave wrong records. Of the first six failures, one was defect 3, and in one MinIO refused connections for
an unknown reason. Four asked for ranges above the upload limit of their workers, which also blocks release 1.1.
Three of those waited for 200 s, because each lost worker restarts the shortage timeout. The second run uses more ranges on S3.
Its failure is the same seed in which MinIO went away.

## Promises

| Promise | Evidence |
|---|---|
| Exact records in stable order; faults only delay | The histories |
| A prepared or failed job publishes nothing, and keeps its id | The histories |
| `--include`, `--header-prefix`, `--priority`, `--exclude-sorted` | The histories; the first three also through `--config` |
| All bad files are listed, and omitted whole | The histories; 150 bad files; unreadable files |
| An outage is no bad file | MinIO killed for 40 s passed. A mount did not: defect 1. |
| A stream may exceed a worker's memory and scratch | 200 MB on workers with 64 MiB and 90 MB; a worker killed within a stream |
| State and outputs of 1.0 and 1.1 open | Finished, failed, running and queued jobs, on both storages. Maps run again. |

## Fixed defects

| | Defect | Now |
|---|---|---|
| 1 | After 30 s of `EIO` on all workers, `--max-bad-files` omitted 4 of 12 intact files, with exit status 0. | See 6. |
| 2 | After a job with `--duplicate-files keep`, `skip` and `refuse` reported its doubled output as success. So did `keep` after `skip`. | Refused if the records differ |
| 3 | A truncated raw file blocked all late files once its whole copy was sorted under another name. | It stays a bad file. |
| 4 | As 2, for a merge of outputs | Refused |
| 5 | Found by reading: a denied listing of `OUTPUT-late-*` gave only a notice, so a late file could be sorted twice. | Refused, unless with `keep` |
| 6 | After the fix of 1, an outage that hit one unread file still omitted it, and two files with bad sectors failed the job. | [Another file must be readable](storage-errors.md#an-outage-or-an-unreadable-file). |
| 7 | A skipped copy with reordered records gave the nightly script exit status 4 on every repetition. Its job said that the file no longer exists, as for an unreadable directory. | The job cancels itself with the reason `all_sorted`. The directory gives `input_unreadable`. |
| 8 | A bad stream's runs exhausted scratch that sufficed for the good files. | It stays [a limit](scratch.md#runs-of-a-bad-file); the fix was reverted. |
| 9 | An expired preparation kept the state `prepared`. | `cancelled` |
| 10 | `sort --config` refused `prepare = false` and `priority`. | Accepted |
| 11 | After a repair, the nightly script printed the first output's warnings. | It reports only what all outputs lack. |
| 12 | `--exclude-sorted` listed a sorted file as omitted once it was unreadable. | It counts as sorted. |

4 to 12 were fixed after the last histories, and have only their own tests.

## Open

- An outage of one server of a striped file system can look like bad sectors, if the reference file is on another.
- Each nightly command that covers a reordered copy maps it again, and leaves a cancelled job. The head of such a copy
  matches no source, and reading every file of a source's size would be slow where all files have one size.

Not exercised: uploads that stall for over 15 s, network partitions, several hosts, power loss, input above 400 MB, and the read cache under memory
pressure. The histories do not bound repeated work.

## On four VMs

One run of 7f50c61, by an author of the code: 1.5 GB of gzip depot files on distributed MinIO.

1. A preparation reported one truncated file, which was then repaired.
2. The final command kept the job, and added one map. A partition of one host for 20 s cost 6 reruns.
3. All hosts lost power about a second after the success. Unsynced writes were dropped.
4. After a restart, the job was still `succeeded`, and the output had the SHA-256 of NumPy's stable sort.

A `sort` into a directory, with a power loss right after its exit, gave the same hash. The first restart
in step 4 timed out. The killed processes were still listed, so `start_host.sh` presumably took them as running.
