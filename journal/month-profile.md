# Where the CPU time of a month and of a merge goes

## Problem

The [month](month-benchmark.md) took 11.4 CPU s for each delivered GB, against a target of 9, and a [merge](external-runs.md) 0.61 of a sort, against 0.5. Neither had been profiled by process. `bench/month.py` now prints the CPU time for each kind of change and of process.

## Profile

The first ten nights at full size (12 GB, 92 jobs, 32 workers), single runs on a busy machine. "After" has the month's first five changes below, except that the cheaper search of the log was not yet in effect.

| CPU s before, after | Workers | Coordinator | Commands |
|---|---|---|---|
| 10 nights | 58.6, 57.5 | 4.6, 3.7 | 0.5, 0.5 |
| 105 changes of one file | 17.6, 14.4 | 10.6, 7.9 | 7.4, 6.2 |
| Export | 35.5, 34.1 | 1.7, 1.4 | 0.3, 0.2 |

The workers' share of the nights and of the export is the data path: gzip, the run codec, and a zstd encode with its verifying decode, twice. It alone is 7.6 s for each delivered GB here.

## Changes

They were timed together. What each removes is from `perf`, in CPU s of that month unless stated.

| Cost | Before | Change | After |
|---|---|---|---|
| A late file of 20 MB became 18 ranges. Each is a task and a file, is too small for the record frame encoder, and is sampled and compared by later syncs. | 15.0 in the workers for 66 files | A dataset's job uses one reducer for each 16 MiB | 12.2 |
| The overlap rule indexed the late file again for each source table, and hashed hashes with XXH3 | 3.2 | `CandidateFilter` drops the sources without a common key, and keys are multiplied | 1.0 |
| The coordinator trimmed its heap four times a job | 2.2 of faults and unmapping | Only from 16 MiB of free memory on | 0.8, with the fewer ranges |
| Reducers checked each frame's XXH64, and then its block's XXH3 | Half of the export's 1.3 in XXH64 | Only the block's checksum | Not measured alone |
| Each refresh of the log looked for entries after a gap. The storage confirms an absence with 20 system calls. | 14,000 calls a job in the coordinator | `access` first, since that search may be stale | Not measured alone |
| A merge lists its input three times, and started 16 threads for each output | 0.99 s in the coordinator for a merge of 1.8 GB | One thread for each 32 local files | 0.55 s, with a faster scan for quotes |
| The JSON parser lexes base64 at about 5 ns a byte | 0.55 s | It skips long strings without escapes | 0.47 s |

## Not built

- **A cached log in the coordinator.** It opens the log about seven times a job, which is about 2% of the month. It would stop noticing damaged entries.
- **One decompression of a late file.** The command reads it to find a copy without a job: 1.5%.
- **A reused zstd context.** Creating one executes `cpuid`, which traps in a VM: 1% of a merge. One for each thread would be outside the arena.
- **Copying frames in a merge.** The keys of nights interleave record by record, so no frame survives.

## Wrong guesses

- A month of a fifth of the size was the first profile. Its nights had ranges below 4 MiB, so libzstd encoded them, and the profile showed costs that the real month lacks.
- The first version of the cheaper search tested for `PosixStorage`, which is always wrapped. Only a count of system calls showed that it did nothing.
- A cheaper merge does not give a smaller ratio. Faster listings and encoders also help the sort.
- Two of the three full months below failed their check, and so did two of five small ones. The benchmark delivered a copy as a hard link, which gives the original a new version. A listing between the link and the rename made that a commit of its own, and the benchmark's model was one change ahead from then on. It now copies the file, and ten small months passed.

## Results

32 cores, with other tenants on the host. The wait is the time for which its processors were unavailable during the whole run.

| Month of 34 GB | Wait s | CPU s/GB | Nights | Changes | Export | Slowest change s | Checked |
|---|---|---|---|---|---|---|---|
| Before | 1,273 | 13.7 | 226 | 152 | 129 | 2.7 | Yes |
| After | 51 | **10.6** | 211 | 80 | 102 | 1.3 | Yes |
| After | 194 | 11.4 | 215 | 92 | 115 | 1.5 | No, see above |
| After | 467 | 12.7 | 235 | 112 | 121 | 1.8 | No |

The earlier run without contention gave 11.4. **The target of 9 is still missed**: nights and export alone take 8.4 s for each delivered GB.

| 30 outputs, 8 workers, three checked runs | Sort CPU s | Merge CPU s | Ratio |
|---|---|---|---|
| 1.8 GB, before | 13.4, 11.8, 10.3 | 6.9, 5.0, 4.3 | 0.52, 0.43, 0.41 |
| 1.8 GB, after | 14.3, 9.8, 9.9 | 6.0, 4.2, 4.0 | 0.42, 0.43, 0.40 |
| 9 GB, after | 58.8, 39.6, 39.4 | 19.5, 19.9, 18.8 | 0.33, 0.50, 0.48 |

So the ratio depends more on the machine than on these changes. The earlier build meets 0.5 here too. On the busy machine of the profile, built with clang, three runs gave 10.0 and 5.7 s before (0.57), and 8.3 and 5.1 s after (0.61).

## The cost model

| CPU s for each GB of a merge | Model | Measured in the workers |
|---|---|---|
| Read, decode and check | 0.6, now 0.9 | 0.8 to 1.0 of task time |
| Merge and encode | 1.95 | 1.5 to 2.0 of task time |
| Read-back | 0.6 | Only stored bytes are hashed; not measured alone |
| All, with transfers at 15% | 3.7 | 2.5 in `bench/merge.py`; 3.0 to 3.5 in the export |

For a night the model gives 5.4 to 5.6, and the month's workers took 6.2 to 6.9 with gzip input and killed workers. The model's CPU is therefore of the right size, but CPU decides neither of the target's times.

**The close takes 2.9 hours** (target 4): `projection --input-bytes 1.36e15 --hosts 250 --input-files 748000 --sorted-outputs 34 --tick-ms 500`, with all three fractions at 0.15. Searches take 98 minutes, reduces 55, the commit 17 and the first listing 3. It assumes that the nights are compacted, so that late outputs add no streams; that no host fails; links of 1 GB/s; and 30 ms for each of 572 million GETs, 16 at a time in a task, at any total rate. Source columns are not modelled, and no measurement checks the searches.

**A late file behind a prepared night**, on 64 hosts, with the 5 minutes of [month-benchmark](month-benchmark.md) (target 30):

| Night | Scratch of a host | Reduce s | Minutes |
|---|---|---|---|
| 40 TB | Four hard disks | 659 | 18 |
| 80 TB | Four hard disks | 1,394 | **33** |
| 80 TB | The same, with 32 GB more page cache | 1,394 | 33 |
| 80 TB | Six hard disks | 957 | 25 |
| 80 TB | One SSD of 1 GB/s | 563 | 19 |

Four hard disks read the runs 1.6 times, in pieces of 850 kB. The model of hard disks has never been compared with real ones.

## The released source

With the benchmark's race fixed, the full month ran three more times on d9d6b491, on a machine that also ran other tests. Each run checked 369 commits. They took 10.12, 9.80 and 10.16 CPU s/GB, which misses the target of 9. The slowest change took 1.33 s.
