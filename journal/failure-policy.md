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
