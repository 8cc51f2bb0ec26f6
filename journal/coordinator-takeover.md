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
