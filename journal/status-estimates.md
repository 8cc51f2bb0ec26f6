# Speed, finish time and deadline warning

## Problem

A trial of 1.1 as an operator showed that the status misled exactly when a job was in trouble. The speed was input bytes over elapsed time, queueing included, so it stayed positive while nothing moved. The finish time extrapolated from the start of the execution: after a pause it gave 51 s when 13 s were left. A blocked job had no estimate, and so lost its deadline warning.

## Options

The options were compared by reasoning, and the chosen one on the synthetic traces of `progress_estimator_test.cc`. None was measured on a cluster.

| Option | Why not |
|---|---|
| The speed of the last minute | Rebalancing 40 TB took 95 s for 3% of the progress. That speed gives half an hour for the remaining 250 s, and a false deadline warning. |
| Count only time without a `blocked_reason` | A hung disk or a paused coordinator is a stall without one. |
| Drop every gap above 2 s | A store that fails nine seconds in ten then looks healthy: 60 s left instead of 600. |
| **The last 25% of progress, without its longest step** | Chosen. One stall costs nothing, repeated ones count, and added workers show within a quarter of the job. |

With two stalls in one window the second counts, so the estimate is late until it leaves the window. A new coordinator has no samples, and no estimate until the job has advanced by 1%. [Bug 117](bug-117-status-inaccuracies.md) changed the deadline warning for that time, and for suspended jobs.

The displayed speed is separate: the progress of the last 5 s, so it is 0 during a stall.

## Deadline

A blocked job still has no `estimated_finish_time`, but its warning assumes that it continues now. A queued job adds its own time to the running job's. The running job's speed in bytes is no guide to a larger job, because a job of 1 MB is all overhead. So a larger job is assumed to take only as long as the running one. The warning can therefore come late, but a small job cannot cause a false one.

## Lost workers

The log held only the ids of present workers, so a restart forgot every loss. Parsing the jobs' events would have needed no new state, but a worker that fails to return while no job runs has no event, and no event of a missing worker has its address. The log now keeps an address and a time of loss for each worker, for 24 hours.
