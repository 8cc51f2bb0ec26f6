# Relative health, lost work and one budget

## Problem

1.0 treated slow as dead. Three seconds of silence from a busy holder counted as unreachable, every
run of that holder was recomputed, and that made other holders busy. With equally slow disks and no
fault it reran 450 of 896 maps on 16 VMs; a 40 s stall of all disks gave 2,700 reruns of 100 maps.
About 60 thresholds in 30 files had four separate notions of a bad worker. Retuning them
(`holder-count.md`) had moved the cascade to a larger load, not removed it.

## Options

- *More thresholds or a rate limit on reruns.* 1.0 already limited their concurrency. The total stays
  unbounded, so a long overload still copies every run to every worker.
- *Never rerun a run whose holder has a session.* No cascade, but one hung disk hangs the job, and a
  host that loses power costs the 20 s session timeout.
- *Separate work at risk from lost work* (chosen). Work at risk is duplicated within one budget, so a
  wrong guess costs at most 5%. Lost work is redone without a limit, so its evidence must be
  relative: no clock runs while most workers are affected alike.

## Decisions within it

- **A budget alone hangs small clusters.** One of four workers holds 25% of the runs, so 5% never
  replaces it. Each kind of risk therefore has a timeout after which the work is lost: 6 s for
  silence and unreachability, 30 s for no progress. A holder that is slow but moving keeps what the
  budget cannot replace.
- **A majority can be really broken**, so the relative clocks have an absolute bound of 5 minutes.
- **Blame is a greedy vertex cover** of the failed (reducer, holder) pairs, with ties against the
  reducer. On paper, ignoring the reports of an isolated reducer, as 1.0 did, isolates the reducers
  of one unreachable holder one after another; keeping all reports for a minute lets an old
  cluster-wide outage outvote a new fault. Reports therefore expire after 2.5 s unless a verdict has
  stopped the traffic that would renew them.
- **An even partition** makes every reducer look isolated. The cover is then repeated with the
  best-connected worker as a reference, which keeps its side.
- **Slow needs three facts**: the holder is saturated, most others are not, and its rate per busy
  second is under a fifth of the median. Saturation alone also fits a holder with a hot partition,
  and a low rate alone an idle one with small requests.
- **A backup uses recent speed.** 1.0 extrapolated from the start of the attempt, and needed a second
  unconditional rule for workers that slow down late.
- **Admission** uses the compression ratio of one unsorted block for each sample task. The ratio of
  the first runs would be more exact, but a job that cannot fit should fail before any map.

## Wrong guesses

- We counted any change of an attempt's progress as activity, because a repeated upload lowered it.
  A task that only repeats a step would then never stall. Only a new maximum counts.
- The stall timeout was four median durations without a cap, and the median included time spent
  waiting for lost runs. In one simulator seed the median reached 628 s and the timeout 42 minutes.
  Attempts that waited are now left out of the median, and the timeout is capped.
- A map on a holder whose runs are lost was first rated "unable". That also made the task count as
  failed on that worker, so a pause plus full disks elsewhere would have failed the job.
- On 16 VMs with slow disks, the first version reran 10 of 896 maps. Two reducers had waited 5 s for
  the handshake of a holder that was serving all others. A holder that delivers is now blamed only
  for a connection that outlasts its replacement.
- On 128 VMs with 150 reads a second, it reran 44 of 3,905. Three holders with many runs fell behind
  the median, and any slow holder counted as worth replacing if it needed longer than one map. The
  comparison is now with the time that the job has left, which gave no rerun.

`simulator.md` has the figures of 1.0 and of this design under the same modelled load.

## Slow holders, and fewer rules

With one of four disks at 2 MiB/s, 1.1 took ten times as long as 1.0: the budget moved 3 of the
holder's 16 runs. Simulated seconds, seed 1, before runs belonged to files:

| Scenario | 1.1 | Now | The change that did it |
|---|---|---|---|
| `killed-worker` (reference) | 18.7 | 18.7 | |
| `slow-disk` | 166.7 | 24.3 | A slow holder's runs move outside the budget |
| `starved-worker` | 90.5 | 26.0 | One message does not end a silence, nor raise the timeout |
| `long-job` (reference) | 82.4 | 82.4 | |
| `combined-faults` | 226.0 | 122.0 | The first change |
| | | 111.7 | A run moves again if its second copy is lost |
| `leader-power-loss`, reruns | 15 | 0 | `coordinator-takeover.md` |

On the final code, ten seeds each: a death takes 17.7 to 18.4 s, a slow disk 22.3 to 23.4 s, a
starved worker 23.2 to 23.9 s, and the combined faults 111 to 114 s against 82 s. The aims were a
death plus 5 s, and 1.25 times plus the pause; the last two are missed, at 5.4 s and 1.33. What
remains is detection: 5 s for a slow disk, 6 s for a silence, and 6 to 9 s for a one-way cut.

Unbudgeted moves need better evidence than budgeted ones. Five wrong guesses, each found by seeds:

- A late query counted as slow. One late message then moved all runs of a healthy holder (seeds 744
  and 1843). It now puts the runs at risk only, so a disk that is slow only for queries still takes
  up to 30 s to replace.
- The finding lasted 60 s, and moved the next job's runs from a disk that had recovered (3846). It
  now lasts one window; the worker stays avoided for 60 s.
- The rate counted only bytes. With input in key order, a busy holder serves mostly empty slices, and
  seemed slow (104291, 7107683). Each slice now counts as 4 KiB more.
- The only worker was slow when all disks stalled, and a restarted one then took its runs (7107973).
- A new session ended a silence. A starved worker opens one at every turn, so it kept getting ranges:
  44.8 s instead of 23.6 s.

**The disk probe** is one direct read of 4 KiB a second. It can only show that a stall is general.
Counting it as serving time would have been less code, but a probe behind heavy writeback would then
move a healthy holder's runs.

**Links.** The vertex cover, its reference worker and the cleared holders became one comparison: the
end that is in more failed connections is at fault. Three exceptions stayed, each for a test: reports
that isolated a reducer remain as evidence (`SecondReporterMovesTheFault...`), a tie in a partition
keeps the lowest index (`EvenPartitionKeepsOneSide`), and a holder that delivers needs 8 s
(`BriefFailuresToReach...`). Keeping every lasting report instead made a healthy holder unreachable in
seed 2625.

On 250 hosts, two healthy holders had been unreachable at the start of the reduce phase, and 162 maps
reran. No log was kept. In the code, a connection gives no keepalive until its handshake is done, one
thread per holder does all handshakes, and the exemption for busy holders needs a first delivery. The
first report then put all runs at risk, for the 2.5 s that a report lives. A report now counts only
after 3 s.

**Size.** The aim was 750 lines fewer. The simpler rules paid only for the new ones: the scheduler's
cluster and task code has about the same length as in 1.1. Removing the reducer's own ranking of
holders would save about 15 lines, and would cancel a transfer from a second copy that is working, so
it stayed.

**Suspicion after 1.2 s instead of 2 s** was tried and left out. Losing one of 125 holders cost 2.0,
1.1 and 1.4 s instead of 4.2, 1.9 and 2.1 s (three seeds), `saturated-cpus` did not change, and 2,000
seeds passed. But each false suspicion spends budget, and the simulator cannot tell how often a real,
busy host is 1.2 s late. To try it on a cluster, set `min_suspicion_timeout`, and compute the loss
timeout as the larger of `work_loss_timeout` and three suspicion timeouts.

## 657 reruns for 64 lost maps

At 40 TB on 250 VMs, one lost host and 12 verdicts of a slow worker gave 657 reruns. The counter leaves
out backups of unmapped splits, so about nine holders' runs had been recomputed. The events were not
kept, so the cause comes from the code and the simulator. Three rules could do it:

1. **A verdict outlived its evidence.** It lasted 2 s, but the holder's runs stayed at risk for 60 s.
   Once the rate was unknown, every run became optional work, even if the holder had recovered or the
   comparison had just said that waiting was faster. The budget of 800 maps covered them all.
2. **Busy is not limiting.** A holder that reads its disk is saturated and far below the median when
   most others answer from memory, whether or not reducers wait for it.
3. **The first wave was extrapolated.** All reducers fetch at once, so for a few seconds the slowest
   holder is the bottleneck. It was compared with the map phase, which took 102 s against 279 s.

The scenario `unequal-hosts` has 250 workers whose processors differ twofold, and loses one. Unequal
processors alone moved nothing. With 12 disks slower by a factor, seed 1 gave these seconds and reruns;
2 or 3 maps are lost:

| Factor | Before | Rules 1 and 2 fixed | All three (chosen) | Never moving |
|---|---|---|---|---|
| 14 | 51.1, 2 | | | |
| 18 | 54.8, 23 | 55.1, 6 | 54.1, 2 | 54.1, 2 |
| 20 | 55.6, 27 | 55.7, 26 | 54.0, 2 | 54.0, 2 |
| 26 | 57.0, 27 | 57.1, 26 | 56.4, 2 | 56.4, 2 |
| 40 | | 58.5, 27 | 62.1, 26 | 73.1, 2 |

- A holder that is no longer slow is only avoided.
- Heartbeats count the reduces that fetch and those that merge. No holder is slow unless the first are
  more, over the last 2 s. A holder that costs less than about half of the reducers' time thus stays.
- Runs move once the holder is 4 s behind the pace: the time that it was slow, times the share by which
  it missed the pace. That bounds its cost whatever the factor, and a stalled disk moves as early as before.

A wrong guess: that the reducers' waits would suffice. In the first wave they really do wait. The
length of the holder's queue was not tried: a holder without CPU has its requests in socket buffers,
where it cannot count them. None of this has run on VMs.

**Late queries.** Five seeds with equally slow disks reran a holder's maps because its query waited
behind its own writes. A late query now counts only with a late disk probe, and then moves all runs
instead of 5%. `slow-disks-with-stream` went from 7 reruns to none, and `stalled-disk-in-query` from
47.6 s to 23.3 s.

**The two missed aims did not move.** Ten seeds each: a death takes 17.7 to 18.7 s, a slow disk 22.5 to
23.6 s, and a starved worker 23.3 to 24.3 s. The combined faults take 111.5 to 113.6 s in four seeds.

**Slowness on most workers** is still never escaped. In seed 406557, three of four disks stayed 20 times
slower, and moving everything to the fourth would have been faster. Comparing with the fastest holder
would make the second cause above far more common.

## All rules

As of release 2.0; from `docs/fault-tolerance.md`.

| Evidence | Work is at risk | Work is lost |
|---|---|---|
| The session closes | | At once |
| No heartbeat, or only for under 0.8 s at a time | After 2 s | After 6 s |
| Absent after a takeover | | After 6 s, once no worker has arrived for 2.5 s |
| Reducers cannot reach a holder | After 3 s | After 6 s |
| Most reduces wait, and a saturated holder serves under a fifth of the median rate | After 5 s: it is *slow* | After 30 s without a byte |
| An attempt takes over 2 s and 1.5 times the median | Once no task is queued | After 30 s and four medians without progress |
| A sole attempt needs another 30 s, and there is no median or its task has five times the median size | After 30 s, for a 10 s trial | |

- Lost work is always redone.
- Work at risk is redone once, if that should be faster than waiting. This takes at most 5% of the input, or two tasks, and never fails the job.
- Until its size is known, a compressed file takes half of that budget. If its worker or host has a `problem`, it counts as the largest task.
- A draining holder's runs move once each, outside that budget. So do a slow holder's, once it is 4 s behind the pace of the map phase.
- Runs also move if the cluster has at least tripled since the first map, and reducers would wait much longer for the old hosts than reruns take (`runs_spread`).
- A holder is also slow if a rebalancing query and its disk probe both take 5 s. Writing back a rerun is not slowness, and the earlier rate of an idle holder is no evidence.
- Maps avoid a slow holder for 60 s, even after a takeover. Reruns also avoid a worker whose disk probe is late.
- A stall or a cut on most workers counts against none for 5 minutes. Slowness on most workers never does.
- Late heartbeats on most workers raise the 2 s and 6 s up to threefold. A silent session closes after 20 s.
- Reruns avoid the hosts of slow or unreachable workers, unless those hosts have most workers.
- A failed connection counts against the end with more of them, or else the reducer.
- After three rebalancing queries that fail other than by a timeout, a holder's runs are recomputed.
- An attempt *hangs* if it is stalled, or has not ended 30 s after its abort. No task waits for its slot. A job fails, omits a file or is planned again for lack of that worker only after 5 minutes. No plan counts on a draining worker.
- Runs that cannot be read for a timeout, an absent mount or a lack of descriptors are lost after 30 s, or 5 minutes if most workers are affected. A job that continues meanwhile waits likewise, but 10 s for a minority of the workers or of the runs. A map whose scratch times out or is absent, and that no worker can run, fails the job after 5 minutes.
- A worker whose disk probe has taken 30 s is the last choice for maps. If its runs count as lost, they stay so until the disk answers.
- A shortage of memory or scratch fails a job after 30 s. Each worker that joins meanwhile restarts that time once. Time without any worker, and a pause of the coordinator, do not count.
- A worker that reports less scratch than a run gets one map at a time. Once a map fits nowhere, it tries again when it has more space, or after 30 s.
- If scratch is full or failing on the large workers, the job is planned again for the smaller ones. If it has ranges, it first waits 15 minutes.
- If the last runs of raw input fit on no worker, but on all together, their maps are halved (`maps_divided`).
- Runs of bad files, and of jobs that the state lacks, are deleted once a map finds no space.
- Unwritable output fails a job only after three hosts, or all, have tried.
- After 30 s without progress of any task, `blocked_reason` names the task that the job waits for. It also reports workers that are lost faster than their runs are recomputed.

## Further faults of workers, with their effects and tests

As of release 2.0; from `docs/fault-tolerance.md`.

- The holder of a compressed file is lost: All workers recompute parts of it at once. Test: `test_run_recovery.py`
- Restart with a torn or old disk: Only matching runs count. Test: `test_restart_at_the_same_address_without_valid_runs`
- Cut off from the coordinator: As a pause: `test_worker_is_cut_off_from_the_coordinator`
- A reducer reaches no holder: Its ranges move. Test: `test_reducer_that_reaches_no_holder_is_replaced_and_no_map_reruns`
- All workers are slow: No map reruns. Test: `test_stall_on_every_worker_reruns_no_map`
- Loopback address among several hosts: It gets no maps. Test: `test_network_cuts.py`
- Connections reset: Workers reconnect. Test: `test_every_connection_is_reset`
- One disk hangs: Its tasks move, and `workers` shows a `problem`. Test: `HungWorkerTest` (unit test)
- One of a worker's disks fails: It uses the others. After a write error, that disk is the last choice for 6 h. Test: `test_scratch_disks.py`
- Scratch files left by a crash: Deleted at the worker's start, or with their job: `test_no_scratch_file_outlives_its_job`
