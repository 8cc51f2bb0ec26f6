# When a standby takes over

## Problem

Storage decides who leads, so a wrong takeover is safe, but it disconnects every worker. The timeout
must be short, because no task is assigned while it runs, and must not expire under a leader that is
only slow. The state often shares a disk with the output, where one fsync can take seconds.

## Decision

The leader appends at least one segment a second. A standby polls every 250 ms and takes over after
12 consecutive polls that succeed and find nothing new. It counts polls, not time, so its own pause
or a storage outage never counts against the leader. It adds three times the shorter of its own last
two completed writes, at most 60 s. Taking the shorter one keeps a single pause during a write from
delaying a later failover.

## Options tried

`LogDriverTest.LeadershipStabilizesIfWritesExceedTakeoverTimeout` runs two coordinators with a 10 ms
timeout on storage where a write takes 30 ms and reads are instant.

| Timeout | Result |
|---|---|
| Fixed | Leadership alternates every 8 segments: epoch 34 after 8 s |
| Extended by the last two write calls | Little better: epoch 28 after 8 s. The last call of a leader is the one that finds it fenced, which returns at once and hid the slow writes |
| Extended by the last two successful writes (chosen) | One takeover, then stable at epoch 2, in 3 of 3 runs |

The one remaining takeover happens because a standby that has never written cannot know that writes
are slow.

## Cost of a killed coordinator

200 MB on 4 workers in memory, with each task delayed by 200 ms; wall time in seconds, one run each
on a busy machine. No task ran twice in any of them.

| Killed during | No fault | Restarted at once | Restarted after 3 s | Standby |
|---|---|---|---|---|
| Map | 2.44 | 2.41 | 5.37 | |
| Reduce | 2.66 | 2.76 | 5.73 | 5.90 |

## A takeover among 1,000 workers

On 128 VMs the standby started after 15 s, declared 270 live workers lost 2.5 s later, and reran 832
maps. The logs were not kept, so the first cause is inferred from the code.

- **Each poll is a listing**, and listings of that busy store were slow. Twelve polls of 1.2 s give
  15 s; so does one listing that reaches the 15 s request timeout, which remains possible. A poll now
  counts once for each 250 ms that it takes, up to three times, so four slow polls suffice. A pure
  time limit was rejected untried: one stalled request would then end the observation.
- **The leader gave up after 0.7 s without an arrival**, but a worker spends up to 1 s on the dead
  address and 1 s on a busy successor. It now waits 6 s, and 2.5 s after each arrival.

The cost: if workers died with the leader, their maps rerun 6 s after the takeover, not 2.5 s.
Reducers' reports could end that wait, but the new leader does not know which runs an absent worker
held, so it could not tell them from those of workers that are merely late.

## Slow writes and missing files

As of release 2.0; from `docs/storage.md`.

A write that takes over 3 s lets a standby take over once. The replaced leader then extends its own takeover timeout by three times that duration, or at most 1 s for each 64 KiB written. The extension ends once the successor has written those records, or 15 minutes after its own duration.

A corrupt, newer or missing file stops the coordinator, which names it. A running leader instead writes a snapshot before it confirms the next submission or cancellation. If all files vanish from a POSIX directory, it waits for them. A coordinator that starts without any file begins an empty log, unless it expects a cluster id.
