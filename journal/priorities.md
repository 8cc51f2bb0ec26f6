# Yielding to a job with a higher priority

## Problem

Under ten small jobs of a higher priority, a large job took twice its time T, and reported no repeated bytes. Dataset
compaction and export yield to `dataset sync` in the same way.

A suspension aborted every running task. A map took 2 s and the gaps 1 to 1.5 s, so no map ever finished: about 400 attempts for 89
maps. The urgent jobs suffered too, probably because an aborted map keeps its slot until its read returns.

## Design

An outranked job starts no task, and is suspended once its running maps and reduces have ended, or after 10 s. It does not
wait for a task that has run for 10 s and, by its progress, needs more than the remaining time, nor for reduces that lack a run.
Each aborted task counts in `reexecuted_bytes` at its full size.

## Measurements

`bench/preemption.py --case priorities --case priorities-spread`: 16 hosts of 24 Mbit/s, T = 30.5 s. An urgent job of 1 MB takes
0.9 to 1.2 s on the idle cluster. The figure is the large job's delay divided by ten times that; the target is 1.25. Old and new
ran at the same time on a busy machine.

| Rule | Gaps of T/30 | Gaps of T/20 | Map attempts | Urgent job: median, worst |
|---|---|---|---|---|
| Abort at once, three runs | 3.20, 3.33, 2.56 | 3.62, 3.56, 3.78 | 374 to 409 | 2.1 to 2.6 s, 2.9 s |
| Wait for tasks whose progress predicts an end in time, one run | 3.00 | | 326 | 2.6 s, 3.3 s |
| Wait for all young tasks, but not during the sample, one run | 1.90 | | 212 | 1.7 s, 3.5 s |
| Final, three runs | 1.13, 1.17, 1.33 | 1.26, 1.25, 1.38 | 89 | 1.6 to 1.8 s, 3.5 s |

The delay is 11.7 to 12.7 s in all six runs; the ratio varies mostly with the idle time. The job takes 1.4 T instead of 2.1 T, and repeats nothing.

**Wrong guesses.** A map's progress seemed an estimate of its end, but a small map reports 0 until its first block has arrived, and
counts reading as half. And the sample seemed too short to matter: it shares the links with the first maps, so each suspension restarted it.

## Not built

- **Running tasks continue beside the urgent job.** That would hide the last 1.2 to 1.8 s of the reduce phase, in which slots are idle, and keep long tasks.
  But a worker has one active run set and seal, for its maps, its serving and its read cache.
- **Concurrent executions** need that too, and scratch reservations besides.

## What remains

- A task that needs over 10 s more is aborted, as before. The map of a long stream therefore never ends while urgent jobs arrive more often than it takes.
- If tasks are much longer than 10 s and evenly staggered, some task is always near its end. The urgent job then waits 10 s, and the other tasks are still aborted.
- An urgent job waits for a commit of up to 30 s, as before.
