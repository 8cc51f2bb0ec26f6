# The scheduler and its simulator

## Decisions

- **Run locations are not logged.** Logging them would put a write on each map completion, and the
  log would still be wrong after a disk loss. Workers report their runs when they reconnect. The
  price is a wait for known workers after a restart, which ends as soon as all have arrived.
- **The plan hash derives from content** (inputs, splits, cuts), not from the job id. A job that is
  submitted again after all state was lost can therefore adopt the runs on the workers.
- **A log record is a partial job record** that is merged into the full one. Replay, snapshots and
  the live state share one function, so they cannot disagree.
- **Clients see only durable states.** Rejected files are deleted only at the job's end, so no
  deletion depends on a verdict that a successor might not know.

## The simulator

Storage calls block, and the interesting races are between them. Threads would not be
deterministic, and callbacks would have meant a second implementation of the log and the commit. The
simulator runs the real code on fibers (`ucontext`) that sleep in simulated time. Records have keys
but no payloads, and a nominal size of 64 KiB, so that 2,000 of them give the real planner dozens of
splits. A seed takes about 12 ms.

The first 40,000 seeds had 466 failures, none with a wrong output:

| Count | Cause | Fix |
|---|---|---|
| 454 | No completion. In those examined, every remaining worker was draining; I8 does not cover that. | The simulator never drains worker 0. |
| 6 | Cancelling a failed job cleared its error before the cancellation was durable, so a client saw `failed` without a cause. | The error stays until the next failure. |
| 4 | A coordinator crashed before a worker's arrival was durable. Its successor did not wait for that worker, and reran its maps. | A new epoch with a running job waits at least 0.4 s. |
| 2 | After a state rollback, a failed job refused to resume because its own manifest made the output "not empty". | The manifest is checked first. |

One later seed stalled with all three attempts of a task on workers at a twentieth of their speed.
The limit of three attempts was thus a liveness bug; now the least advanced one gives way.

## Coordinator memory at 400 TB

The projection first peaked at 3.8 GB. Each of 1,000 holders got its own copy of a count query at
once, and the sample could take 512 MiB plus its sort. Bounding the cuts in flight and halving the
sample, measured together, gave 1.2 GB.

## A second 100,000 seeds

Seeds 1 to 100,000 passed; seeds 100,001 to 200,000 then had three failures, none with a wrong
output. We changed the scheduler for each, not the checks.

| Seed | Cause | Fix |
|---|---|---|
| 116682 | One run was deleted 16 times during a job that kept advancing, and the job failed. | Losses count only since the last accepted range. |
| 151901 | Most workers were slow. The one holder that may be degraded stayed so, and the others' runs were never copied. | The limit applies per minute. |
| 153417 | A replaced leader that was not yet fenced reran the map of a worker that had joined its successor. | It assigns nothing until its record of that loss is durable. |

## Phases and job states

As of release 2.0; from `docs/architecture.md`.

- Batch: Up to 16 adjacent windows, and 4 GiB, that a reducer fetches together
- Unit: What ordinals and windows count: a record of fixed width, or a byte of a *row*, which is a text record with its key (`src/sort/record_format.h`)

1. **Plan.** The coordinator pins each file's version, and divides the files into splits. Beyond 20,000 splits, or 256 for each worker, tasks get more memory, up to 4 GiB.
2. **Sample.** Workers sample keys, whose quantiles become cuts. Poor cuts cost time, never balance.
3. **Map.** Each map sorts its split into runs, largest split first. A part of a text file guesses where its first record starts, and is read again unless its predecessor ended there.
4. **Rebalance.** Holders estimate the records between cuts from each run's sparse key index. The coordinator moves cuts until every range and window fits, allowing for the estimates' error. Where that error may divide a parcel, it counts exactly.
5. **Seal.** Meanwhile, a new listing confirms the input's versions, and a job of a dataset claims its files. Before both steps, workers read recently changed POSIX files again and compare their digests.
6. **Reduce.** A reducer fetches each batch with one request per holder, and merges it into a file private to its attempt. The last ranges go to hosts in proportion to their speed.
7. **Commit.** Workers read every range back and compare a hash of its stored bytes; idle hosts begin during the last reduces. The coordinator checks count, checksum and order, logs its decision, and publishes.

```mermaid
stateDiagram-v2
  [*] --> queued: submit
  queued --> running
  state running {
    plan --> sample: new plan
    plan --> map: plan kept
    sample --> map: cuts logged
    map --> rebalance: every split read
    rebalance --> plan: input changed
    rebalance --> reduce: sealed
    reduce --> map: a run cannot be reproduced
    reduce --> commit: every range accepted
    commit --> reduce: range revoked
  }
  running --> queued: higher priority
  running --> prepared: every split read
  running --> succeeded: manifest durable
  running --> failed
  prepared --> queued: same command
  failed --> queued: same command
```
