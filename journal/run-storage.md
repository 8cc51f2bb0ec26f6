# Runs in a store

## Problem

A run had one copy, and every range needs every run. On 16 hosts whose workers lived a quarter of the fault-free time T,
release 1.3 took 6.6 to 9.1 T. At an eighth it never finished. A drain made it worse, since it recomputed the runs. A
job whose runs exceeded all scratch failed. After a growth from 2 to 16 hosts, the two old links served every slice.

## Design

A run may have an *object* in `--run-storage`. A worker that *attaches* the object is an ordinary holder, whose read
cache is filled from the store instead of a disk. Reducers and the fetch protocol are unchanged.

| Need | Who writes the object |
|---|---|
| A drain | The holder, from scratch |
| Frequent losses | All holders. `LossForecast` starts that once losses 1 s apart predict the loss of half of the workers. |
| Too little scratch | The map, instead of a file |

- **Attach, not download.** The first plan was a restore task. It needs scratch, which small disks lack, and stops all
  reducers until the whole run has arrived, with its finished ranges. An attachment is one request.
- **Parts, not a multipart upload.** A map knows the size only at the end, and a worker of 16 MiB has 0.6 MB of buffer,
  against the least part of 5 MiB. Separate objects also leave nothing that a listing lacks when their writer is killed.
- **New names, no versions.** Copies of a run may have other blocks, so each write has a random name, and nothing is
  replaced. The run's own checksums cover its name and ordinals. A stale worker's object is thus valid or never named.
- **Logged, not listed.** One record for each object. A listing would have been a new storage operation in each
  execution, and a stopped job's drain needs the same knowledge.
- **Messages, not tasks.** An attachment needs no slot, and its failure must not count against the worker's maps.
- **A map is the fallback.** It starts once an attachment fails or takes 6 s, and races the next one. After three failed
  reads the object is forgotten: one that opens but cannot be read would abort each rerun.
- **Scratch first.** A map decides by the run's uncompressed size, so it may choose the store needlessly. After one
  failed write, maps use scratch alone until that has failed on every worker.
- A holder is replaced at its first late heartbeat, 0.6 s, since a wrong guess costs one request.

**Growth needs no store.** An upload would cross the same two links as the slices. `RunSpreader` reruns all but the old
hosts' share on the new ones, if the measured serving time exceeds twice the reruns' by 4 s. It acts only on hosts that
joined after the first map, so that a large stream on one host starts no rerun in a fault-free job. These reruns are
outside the 5% budget, and I6 says so.

## Measurements

`bench/preemption.py`: 16 network namespaces with 24 Mbit/s each way, one worker of 16 MiB each, MinIO, 320 MB of random
records, 89 runs and 656 ranges. T is 31 s, and 37 s for gzip. Up to eight benchmarks shared a busy machine; the links
limit the jobs, and the 19 raw references took 30.8 to 31.5 s. Each output was verified. Lifetimes are exponential, and a
replacement starts at the loss or the notice. The first two columns of figures are single runs with other lifetimes.

| Time / T | 1.3 | First version | Final, three runs | Target |
|---|---|---|---|---|
| No fault | | 0.99 | 1.01, 1.05, 0.99 | 1.03 |
| Lifetime T/2 | 2.0, 2.7 | | 1.52, 1.47, 1.53 | |
| T/4 | 6.6, 9.1 | 2.40 | 1.82, 2.03, 2.00 | 2 |
| T/4, silent | | Unfinished at 8 | 5.96, 4.53, 4.13 | |
| T/8 | Never | | 3.10, 3.11, 2.73 | Finishes |
| T/8, silent | | | 12.7, one run | Finishes |
| T/4 and a drain of 0.1 T | Unfinished at 10 | 2.70, see below | 1.52, 1.66, 1.56 | 1.5, **missed** |
| The same, silent | | | 1.91, 1.81, 1.66 | |
| A quarter lost at 90% | 1.18 | 1.17 | 1.19, 1.19, 1.18 | 1.15, **missed** |
| The same, gzip | 1.30, 1.35 | 1.20 | 1.21, 1.21, 1.19 | 1.15, **missed** |
| The same, raw and silent | | | 1.35, 1.34, 1.36 | |
| Scratch of 0.5 | Fails | 1.41 | 1.30, 1.30, 1.31 | 2 |
| Scratch of 0.1 | Fails | 1.57 | 1.47, 1.42, 1.37 | 2 |
| Growth, of the ideal, at 48 Mbit/s | 3.1 | | 1.41, 1.43, 1.37 | 1.5 |

The fault-free job makes one request to run storage, at its submission. The run of 1.05 had a backup of a map. With all
runs in the store, 58,000 slices and the rebalancing took 7,400 reads more than the reference. At T/4, 0.4 to 0.5 times
the input was repeated, instead of 18 to 27.

| Change | Gain |
|---|---|
| Prefetch on the sweep's threads, in reads of a quarter of what was read before; the attachment keeps its reader | Reduces: 24.2 to 18.6 s with a tenth of the scratch, which has no attachment; 45.7 to 32.2 s at T/4. The reference takes 15.9 s. |
| Workers that are already at risk do not count as late; a query moves with its runs | Rebalancing under silent losses: 132 to 29 s. The two were not measured apart. |

**Wrong guesses.**

- The disk's read-ahead seemed right for a store too. It reads only when a slice is missing, so all links loaded while
  all reducers waited, and then the reverse. It also quadruples its reads, which a short-lived holder wastes.
- A dead worker keeps its session for 20 s, so most sessions were late, and the rule for a general overload tripled
  every timeout.
- The first benchmark replaced a drained host only at its loss, with the notice inside the lifetime. A third of the
  cluster was then always idle, which alone is 1.5 T. The 2.70 is of that model, and was not measured again.
- The cleanup of an unused run storage kept `submit` waiting if that storage failed. Only a job with logged objects now
  waits. The model tester "tester" found this, and that run storage inside the input became late files.

## Passes over key intervals

Not built. Each pass reads all input again and keeps one interval, so a fraction f of scratch needs 1/f passes. From the
measured map phase of 0.21 T, that is an estimate, not a measurement:

| Scratch | Passes | Run storage, measured |
|---|---|---|
| 0.5 | 1.2 T, or 1.4 T with a third pass for headroom | 1.30 T |
| 0.1 | 2.9 T | 1.42 T |

Passes need no second store, and win slightly near a half. They also inflate a gzip input each time, cannot count
exactly, lose all passes to a changed file, and do nothing for losses or drains.

## Simulator

`--preemptions` replaces workers and racks, silently or after a drain, with scratch for none to all of the runs. In half
of the seeds the job must finish meanwhile, and a map of a run that has an object is a violation. The others add damage,
outages and a full run storage to the ordinary faults. An object that outlives its job is a violation. A model holder
fails at once in an outage, where a real one first retries for 30 s.

With g++, 3,400 unused seeds from 81000001 had no wrong output and three failures, all of the checker: a job may fail if
scratch and run storage are both full (81000167), and it then halves its maps (81000489, 81000542). All three now pass. The planned 20,000
seeds were not run, for lack of processor time.

## Silent losses and exact counts

The timeline of a job with silent losses at T/4 had 27 s of maps, 48 s of rebalancing and 100 s of reduces. A third of all
tasks were started on a worker that then vanished, and stayed there for 6 s. Ranges that start again so late probably also
read their runs out of order.

| Change | Gain |
|---|---|
| A small run with short keys gets half the stride in its key index: 0.6% of the run instead of 0.3%. Ranges of 4,900 records are then rebalanced from the indexes. | Rebalancing with drains: 9.0 to between 1.6 and 3.8 s. With silent losses and both changes, 34 and 48 to between 1 and 8 s. |
| While a job uploads all runs and has lost four workers, a silence above the suspicion timeout is a loss, and that timeout may fall to 1.15 s | Maps: 27 to between 10 and 15 s. Reduces: 100 and 108 to between 50 and 54 s. |

| Time / T | Before, on that day | After, three runs |
|---|---|---|
| T/4 | | 1.80, 1.77, 1.80 |
| T/4, silent | 5.58, 5.76 | 2.28, 2.31, 2.73 |
| T/8, silent | | 4.86, 6.74, 5.33 |
| Drains | 1.50 | 1.32, 1.38, 1.32 |
| Drains, silent | | 1.32, 1.39, 1.36 |
| A quarter lost at 90% | 1.17 | 1.17, 1.20, 1.18, **missed** |

Only the rows with silent losses and no drain are of the final rule; the others precede its condition of four losses.

- **False verdicts.** The first version needed only the uploads, which mere suspects can start. In simulator seed 229 with
  `--preemptions`, paused workers then lost their work. Hence the four losses. The timeout still follows twice the
  longest recent gap, a general overload disables the rule, and so does the return of a suspect worker, for 30 s.
  The simulator's loss monitor has the shorter timeout after four losses, but not these exceptions. 2,000 unused seeds
  from 91000001 pass.
- Backups within the budget could not do this: 5% is less than the work of two lost workers.
- The denser index helps this benchmark because its keys have 10 bytes. With long keys or smaller ranges, counts are
  still exact.
- The lost quarter is at its floor. Twelve links of 3 MB/s need 2.4 s for the lost input, 2.2 s more for the read-back and
  0.5 s more for the last reduces, which is 1.17 T. Only a read-back beside the reduces would be faster, and it would
  miss later damage.

## What stands in the way

- **Exact counts.** If ranges are too small for the key index, rebalancing reads every attached run whole: 5 to 14 s,
  against 0.1 s from scratch. A loss also restarts a holder's whole query.
- **A lost rack** costs the rerun of its input on the other 12 links, 2.2 s, and those take 2.8 s longer for the last
  reduces and the read-back: 1.16 T. Only uploads before the first loss would avoid the rerun.
- **Silent losses** of a holder stop all reducers until its heartbeat is late, 0.6 s, which is a loss's interval here.
- A stream is one map, and must fit in a worker's lifetime. Chunks of a third pass still need scratch.
- A read that misses the cache can block a serving thread for the 30 s of the storage's retries.
- A holder of many runs has small reads, since they share its read cache. Nothing was measured on separate machines.

## When runs are stored

As of release 2.0; from `docs/fault-tolerance.md`.

- Workers were lost at least 1 s apart, and at that rate half of all will be before the job ends: All workers upload their runs. Repeating the command can add the option to a running job.

Any worker can serve such a run at once, from large reads into its memory. A run that is damaged, absent, or unreadable for 6 s is recomputed. An outage or a full run storage costs only time while scratch suffices; `run_storage_failed` events name the error.

The job's cleanup deletes its `_runs-JOB_ID` directory, and does so again for late writes. A worker that is cut off, writes and never returns can leave objects, so give the prefix an expiry rule beyond `--retain-failed`.
