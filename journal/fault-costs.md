# The cost of a fault

The targets, for a job of a minute on 100 workers: 3% extra for a killed worker, 8% for a paused
one, 10% for one at a twentieth of its speed, 25% for ten killed. All four are missed.
Percentages are in `measurements-1.1.md`. No case has the three alternating runs that a median needs.

## Modelling 100 machines on one

| Option | Result |
|---|---|
| Restrict the cores | The survivors inherit a dead worker's CPU time, and the last task gets the whole core. This shows repeated work but hides tails. The job also took only 45 s. |
| Sleep at fault points | Not run: SIGSTOP does not slow a sleep in proportion. |
| A blkio cgroup per worker | Chosen. An undisturbed reduce phase takes 32.1 to 32.3 s, against 31.25 s at the limit. |
| Concurrent jobs on one input | Failed: four map phases ended within 40 ms of each other, 16 to 20 s late. They apparently waited for pages that one slowed worker was reading. |
| Four concurrent jobs of 10 GB | No result: they need 88 GB, and the disk had 80. |

Each worker needs its own host name, or only 32 of them get maps (`holder-count.md`).

## Runs

Wall seconds at 3.2 MB/s per worker; in parentheses, the seconds after the map phase. Runs marked *
shared an otherwise idle VM with five other benchmark jobs. The others ran beside builds and tests,
at load averages of up to 200. Runs marked † precede the fix below.

| Fault | Early | Middle | Late |
|---|---|---|---|
| One killed | 79.1† | 78.7 (39.4) | 86.9† (45.9), 83.1 (40.6) |
| One paused | 78.3* | 82.8* (42.4) | 83.4† (40.9) |
| One slow | 79.4†, 117.6 | 82.6 (41.5) | 139.5† (98.2), 97.8* (57.5), 103.8 (62.3) |
| Ten killed | 88.9 | 174.2 (131.2) | 85.1* (47.2) |

Without a fault: 69.4† (32.7), 77.1* (32.4), 82.5* (39.0), 87.7 (44.9). The map phase alone varies
from 35 to 43 s: some maps take 14 s against a median of 6.3, and one of them may come last.

Wall seconds on one shared core, in the order of execution. The four rows ran concurrently. The
first three faults were timed from the slow first run, which moved the late one to the job's end.

| Fault | None | Last seconds | Middle | Early | None | Late |
|---|---|---|---|---|---|---|
| One killed | 82.2 | 57.5 | 45.6 | 51.1 | 45.5 | 47.2 |
| One paused | 82.3 | 54.0 | 48.3 | 51.7 | 45.1 | 48.0 |
| One slow | 80.4 | 58.4 | 48.4 | 52.8 | 45.9 | 46.9 |
| Ten killed | 81.4 | 53.9, but no loss was recorded | 50.2 | 52.3 | 45.1 | 49.9 |

## Causes, from the task timelines

**Fixed: no backup for a task that slows down late.** `is_straggler` extrapolated from the average
speed. A reduce reports half of its progress once it has fetched, and its last writes are buffered,
so on a slow disk it always seemed about to finish. Its backup started after 74 s. Now the first
backup starts at twice the median duration plus 2 s, whatever the progress (a8d6d8e). The reduce
phase fell from 95.5 s to 42.0 and 43.1 s. Three fault-free runs with the fix started no backup of a
reduce, and 3 to 16 of maps, against 9 before. The 1,000-worker figures precede this change.

The rest is open:

- **One more wave of tasks.** The planner gives each thread a whole number of tasks, so 99 workers
  leave ten of 1,000 for another wave, in each phase. After an early kill, 970 reduces had ended at
  73.3 s and the last at 78.9 s. The last two ran on one worker, at half speed each, while others
  were idle. Giving the last tasks only to idle workers could save 3 s per phase. Reaching 3% needs
  tasks of about 1% of the job, or splitting the last ones. Wrong guess: that repeated work
  dominates. It is 1%.
- **`submit` returns 15 to 19 s after the commit** if a slow worker is still writing a superseded
  range. It waits for the cleanup, which probably blocks on that file. Not traced.
- **Healthy holders are degraded during a recovery.** One late kill was followed by three
  `holder_degraded` events and 48 map reruns instead of 10, and cost 13 s instead of 8. On one core,
  faults in the last seconds caused 77 to 172 reruns instead of 12. The run of 174.2 s, at a load
  average above 200, had 2,170 reruns instead of about 100 and more than twice the scratch, with no
  healthy worker lost. Its events were not kept. A possible feedback: in a cluster of 100, one
  reducer's reports over 1.7 s degrade a holder for 60 s, and copying its runs slows other holders.
  That case was not run without the fix above.
- **Backups that wait for the original.** In the run of 117.6 s, all five attempts of one map ended
  within 20 ms. The likely cause is the shared page cache, which separate hosts do not have.

## The first large job of a VM is slow

On a new VM, 10 GB took 22.7, 6.7 and 6.7 s on 4 workers, and then 26.4, 9.2 and 9.3 s on 1,000
workers with another input. In the latter, the extra time was in output writes. Allocating 80 GB of
tmpfs beforehand did not prevent the slow first runs on one core. Discard a first run before timing
faults from it.
