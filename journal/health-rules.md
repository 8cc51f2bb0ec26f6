# What each health rule saves

## Problem

`FailurePolicy` had 72 fields, and a review proposed three rules instead. The aim was to delete each rule that saves under 1% and
that no fault test needs, and so to have under 50 fields.

## Method

A build with a switch for each of 38 rules ran the scheduler's unit tests, the 45 scenarios with seed 2, and the 200 random seeds from
500001, with clang. The table shows what happens without the rule. An empty cell is zero. A seed that changes has another
sequence of faults from then on, so the mean of the seeds' times, with its standard error, is mostly noise.

| Rule | Scenario that slows most | Failed scenarios | Time of the seeds | Changed seeds | Failed seeds | Failed unit tests |
|---|---|---|---|---|---|---|
| One message does not end a silence | +3103% `starved-worker` | 1 | -0.9 ± 1.1% | 25 |  | 2 |
| A slow holder's runs move | +500% `slow-disk` | 3 | +0.4 ± 0.4% | 3 |  | 18 |
| An unreachable holder's runs are lost | +371% `combined-faults` | 2 | +0.4 ± 0.3% | 3 |  | 11 |
| An isolated reducer gets no ranges | +739% `broken-link` | 2 | +0.3 ± 0.2% | 4 |  | 8 |
| A stalled attempt is replaced | +2313% `broken-link` | 1 | -0.2 ± 0.2% | 3 |  | 8 |
| A sole long task gets a trial | +505% `slow-sole-stream` | 2 | +0.0 ± 0.0% | 0 |  | 4 |
| So does a large task | +19% `stream-on-slow-majority` |  | +0.0 ± 0.0% | 0 |  | 1 |
| A needless trial is aborted |  | 1 | +0.0 ± 0.0% | 0 |  | 2 |
| Work is at risk after 2 s of silence | +16% `lost-host` | 1 | +0.2 ± 0.6% | 17 |  | 7 |
| An overdue attempt gets a backup | +89% `stalled-disk-in-query` | 1 | +2.7 ± 1.8% | 39 |  | 8 |
| But not if most are overdue | +8% `slow-disks-with-stream` | 1 | -0.3 ± 0.2% | 8 |  | 1 |
| An outrun worker is avoided | +7% `slow-sole-stream` |  | +0.0 ± 0.2% | 13 |  | 1 |
| No task while a heartbeat is late | +4% `saturated-cpus` |  | +0.6 ± 1.2% | 25 |  | 1 |
| Most late: the longest suspicion timeout | +1% `saturated-cpus` | 1 | +0.3 ± 0.3% | 13 |  | 1 |
| Most silent: no timeout runs |  |  | -0.2 ± 0.1% | 6 |  | 2 |
| The longest gap raises that timeout |  |  | -0.2 ± 0.4% | 14 |  | 1 |
| An attempt at risk gets a backup | +1% `lost-host` |  | +0.4 ± 0.4% | 7 |  |  |
| A slow holder must cost 4 s |  | 1 | +0.0 ± 0.0% | 0 |  | 2 |
| Hosts share the last reduces | +3% `unequal-hosts` |  | -1.7 ± 1.8% | 58 |  |  |
| A stalled holder's runs are lost |  |  | +0.0 ± 0.0% | 0 |  | 6 |
| They move only once without a delivery |  |  | +0.0 ± 0.0% | 0 |  | 1 |
| Writeback is no slowness |  |  | +0.0 ± 0.0% | 0 |  | 1 |
| Only recent rates are compared |  |  | +0.0 ± 0.0% | 0 |  | 1 |
| Slow only if reducers wait |  |  | +0.0 ± 0.0% | 0 |  | 1 |
| No map on a holder that is behind |  |  | +0.0 ± 0.0% | 0 |  | 1 |
| No rerun on a disk with a late probe |  |  | +0.3 ± 0.6% | 9 |  | 1 |
| Slow verdicts are logged |  |  | +0.0 ± 0.0% | 0 |  | 2 |
| Reruns avoid a degraded host |  |  | +0.1 ± 0.1% | 3 |  | 2 |
| A holder that delivers gets 8 s |  |  | +0.0 ± 0.0% | 0 |  | 2 |
| A cut-off reducer loses its ranges |  |  | +0.4 ± 0.3% | 2 |  | 1 |
| A backup prefers a fast mapper |  |  | +0.0 ± 0.0% | 5 |  | 1 |
| A failing worker is avoided |  |  | -0.1 ± 1.1% | 20 |  | 1 |
| At most three attempts |  |  | +0.0 ± 0.0% | 0 |  | 1 |
| The stall timeout doubles |  |  | +0.0 ± 0.0% | 0 |  |  |
| Sessions that close after a long pause are no loss |  |  | -1.3 ± 1.0% | 7 |  |  |
| **A restarting worker is avoided** |  |  | -0.0 ± 0.1% | 5 |  | 1 |
| **The stall timeout follows the median** |  |  | +0.0 ± 0.0% | 0 |  |  |
| **A worker with a stalled attempt is avoided** |  |  | -0.2 ± 0.2% | 3 |  |  |

## Decision

The three rules in bold are deleted, with three fields and the health state "unstable". The only test that failed asserted the rule
itself. Without them and the rule of the longest gap, 1,500 further seeds pass, and take 0.1 ± 0.2% less time. Every pinned seed
keeps its verdict.

**69 fields remain, so the aim is missed.** The other rules that save no time stay for these reasons:

| Rules | Reason |
|---|---|
| From the stalled holder to the cut-off reducer, and a silent majority | They limit repeated work (I6) or end a hang (I8). Each has a test of such a fault, mostly from a seed among tens of thousands; see [bug 118](bug-118-needless-slow-verdicts.md). 200 seeds cannot show that. |
| A backup prefers a fast mapper | The test of [bug 119](bug-119-restarted-reruns-and-missing-backups.md) |
| The longest gap; sessions after a long pause | They concern real hosts under load, which the model imitates poorly. They were not tried on such hosts. |
| A failing worker is avoided | It moves the tasks of a worker that alone is cut off from storage. |
| Three attempts; the doubled timeout | Without them, the attempts of one silent task can occupy every worker. |

About 20 fields are timeouts of planning, output and cleanup, and no health rules. Moving them to their users would meet the number and
simplify nothing. No deletion touches the causes of bugs 118, 119 and 301, which stay open.

## The scenario `input-resent-twice`

It exceeds its 30 s on 4 to 6 of 15 seeds, by up to 1.9 s. Its fault is not the cause: in seeds 2 to 16, the input is sealed after 15.3 to
16.0 s. The rest is fault-free. Its 24 unequal ranges are one wave, so the read-back of the last starts after 8.8 to 12.6 s, and takes
2.1 to 3.5 s on one link. The limit was set before the read-back existed, which used up its margin. The limit is unchanged, and CI runs seed 1.
