# Recomputing lost runs

## Problem

A worker was killed at 30% of the reduces of the main job, and release 1.3 took 42% longer. Every range needs a slice
of every run, so all reducers waited while one task read a stream of 1.2 GB again, with the other cores idle. A faster
inflater left most of that: the rerun still took 1.8 to 2.4 s. A loss at 90% also sorted and stored as much as one at
the start.

The least cost is the lost runs' share of the map phase, 0.1 to 0.2 s here, since the reducers have some work in hand.

## Design

**Segments.** A map returns a `RunStart` for each run that follows a checkpoint by less than a run. While a split has
missing runs, `RunRecovery` makes a task of each segment between two starts. It is an ordinary map with trimmed extents
and the expected run names, in the `TaskSet` of the maps. A new task kind was the first plan; it would have needed its
own copy of the ratings, the budget, the preemption of reducers and the adoption. Drains and slow holders use segments
too.

- The names prove a segment's records, so it needs no trailer, and no trust in the checkpoint or the file's version.
- Any failure hands the split to its whole task for the rest of the execution. Only that task can call a file bad or
  changed. A checkpoint with a wrong checksum is ignored, and the segment then decodes from the file's start.
- A map asks for eight checkpoints in each run, so a segment skips a sixteenth of a run on average.
- A worker keeps 2 MiB of starts, and the leader 64 MiB, across executions, so a prepared job has its own at midnight.
  Both thin them to a minimum distance in runs. That minimizes the longest segment, and short streams lose theirs first.
  At 9 KB each, 40 TB keep one for every 6 to 12 GB: two to four runs of 3 GB.

**Partial copies.** Ranges are assigned in key order, so the unfinished ones are nearly a suffix, and one key describes
them. A rerun drops the records below it before the sort. Their count and hashes, with those of the written file, must
give the run's count and checksum. A list of intervals would also skip ranges behind a straggler, but the reader would
need an offset for each.

- The file is a normal run with local ordinals, and the reader subtracts the omitted count from a cut's ordinal. True
  ordinals would have changed the writer, the key index and every search.
- The holder refuses a cut below the key, whatever the coordinator believes. Another magic number keeps release 1.3
  from adopting the file.
- A revoked range or an unsealed job deletes such copies, and they are recomputed: one more rerun in a double fault.

## Measurements

20 GB of `depot-files`, gzip to zstd on MinIO in memory, 32 workers of 256 MiB on an otherwise idle AMD EPYC of 32
vCPUs. The cases alternated for six rounds in one build with temporary switches. The commit checked each output, and
`verify` one more. The lost worker held 18 to 23 runs, twice its share. Seconds: median (worst).

| One worker killed at 30% | Wall | Reduce phase | Last rerun ends | Median rerun |
|---|---|---|---|---|
| No fault | 5.32 (5.81) | 2.25 (2.53) | | |
| Whole splits | 7.22 (8.44) | 4.36 (5.28) | 2.35 (2.42) | |
| Segments, whole copies, choice of workers | 5.27 (5.68) | 2.41 (2.65) | 0.37 (0.44) | 0.26 |
| Segments, partial copies | 5.33 (5.44) | 2.40 (2.45) | 0.46 (0.52) | 0.31 |
| Segments, partial copies, choice of workers | 5.38 (5.76) | 2.39 (2.45) | 0.43 (0.53) | 0.29 |

The map phase varies by more than the fault costs, so compare the reduce phases. **Segments take the cost from 2.1 s to
0.15 s, or from 40% to 3% of the job.** Reduces complete at their normal rate for 0.4 s after the kill, nearly stop for
0.3 s, and then come at up to twice that rate. Waiting reducers already fetch the surviving slices.

| 8 of 32 workers killed after 90% | Reduce phase | Last rerun ends | Median rerun | Extra, of the job |
|---|---|---|---|---|
| Segments, whole copies (four rounds) | 3.15 (3.22) | 0.91 (0.94) | 0.25 | 18% |
| Segments, partial copies | 2.92 (3.25) | 0.61 (0.66) | 0.17 | 13% |

In the other two rounds the kill missed the reduce phase. The survivors inherit the dead workers' cores here, which
separate hosts would not.

## Wrong guesses, and options left out

| Option | Result |
|---|---|
| Partial copies from a quarter of the ranges | Expected to break even at a fifth. At 30% a rerun was slower, 0.29 s against 0.26 s; the two points above put the break-even near a half, which is now the limit. |
| Choice of workers (4487adb0, reverted) | Reducers reported when they met a lost run, and for 0.4 s only workers that could start a map at once got one. Blocked reducers also polled every 5 ms instead of 20. The wait for a merging reducer's memory seemed to be half of the stall, but that reducer does useful work. Gain: 0.01 s. |
| Dividing one run among workers | Not built. A run takes 0.26 s, less than the 0.4 s of work that reducers have in hand, and 20 runs already occupy most workers. |
| Smaller runs | Not tried, for the same reason. Each halving doubles the slices of every job. |
| A second copy of each run | 6 s of 24 without a fault: [run-replication](run-replication.md). |
| Logging the checkpoints | They contain records, and would add up to 64 MiB to the log. After a takeover, the first loss reads whole streams, which returns the starts again. |

## What stands in the way

- A late loss still reads, inflates and hashes all lost input: two thirds of a rerun. Only runs that outlive their
  holder avoid that. See [run-storage](run-storage.md).
- The filter hashes each record again, after it has left the cache. It waits for the end of a load, so that it never
  moves records in a buffer that a request still writes.
- Text maps report no starts and store whole copies: a segment would also need the header's columns and the line number.
- A silent loss still costs 2 s of detection first.
- A new leader aborts running segments, and a stopped job's drain (`RunRelocation`) reads whole splits.

## Simulator

Model streams have checkpoints, which may be damaged or of another version, and model reruns omit records. A loss now
justifies one attempt of the split, or one of each segment with a lost run. A map that omits a needed record, a query
of a partial copy, and the deletion of a sufficient one are violations. Ordinary seeds run only about 0.2 segments each,
so `--streams` was added, with 1.4. Its first failure was the checker's own: it charged a required whole map to the
budget after a failed segment.

With g++, 4,400 unused seeds, 2,400 of them with `--streams`, had three failures and no wrong output. In 63001075 the
checker missed the deletion of partial copies by a brief unsealing; it now counts them when they are deleted, and 2,000
more stream seeds passed. The other two run no segment and store no partial copy, and are not fixed. In stream seed
63001205, two backups of underestimated streams and two of reduces exceed the budget, as in bug 118. In 63100248, a file
vanishes while a repeated command compares it, and the checker does not expect the refusal.

## Summary

As of release 2.0; from `docs/architecture.md`.

A map reports where its runs start, each with a decoder checkpoint (gzip) or a frame (zstd). The leader keeps 64 MiB of these in memory, evenly spaced, and never logs them. They divide a lost stream into *segments*, which all workers map at once. The run names prove the result, and after any failure the whole split is read instead. So is a stream of text or of one zstd frame, and any stream after a takeover.

Once the first half of the ranges is accepted, a rerun of fixed-width records stores a *partial copy*, without the keys before the first unaccepted range. It is deleted and recomputed if the job needs them again.

With run storage, a run may have an *object*: a copy of its file, in parts with new names, which the log records. A worker that *attaches* it is a holder like any other, and fills its read cache from the store. That replaces the rerun unless it fails.
