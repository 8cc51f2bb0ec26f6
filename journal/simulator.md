# Simulating the real coordinator under load

## Problem

1.0 passed 200,000 simulator seeds, and then reran 450 of 896 maps on VMs with no fault at all. The
simulator could not have found that. It had at most 7 workers, a task took a fixed random time however
busy its host was, and it checked safety but not waste. It also ran copies of the election loop, of
submission inspection and of the fetch schedule, with other constants than the product's.

## Running the real code

| Option | Result |
|---|---|
| Rewrite the election as a state machine without I/O | Not tried. The state log, listing and commit block on storage, and would all have to follow. |
| Pass a clock, threads, randomness and storage to each class | Not tried. `get_storage` had 15 callers, and listing and output code call `run_in_parallel`. |
| Replace those services at link time (chosen) | The product keeps plain functions and pays nothing. `simulated_runtime.cc` defines them on fibers. |

The coordinator's loop moved out of its server into `CoordinatorLoop`, which takes the existing
`MessageServer` interface and one observer. A killed process unwinds its fibers with an exception. The
cost is a rule: coordinator code may start threads and wait only through `base/runtime.h`.

## The load model

A disk, processor, link or store is a FIFO queue with a work clock that runs slower or stops, so a
slowdown also delays the requests already queued. A rerun takes the store, the link, the processor and
the disk from the tasks around it, which is all that a cascade needs. Records are nominally 64 KiB, so
the real planner makes hundreds of runs from a few thousand keys. Reducers use the real division into
batches; runs are not compressed, and a holder reads in arrival order instead of in a sweep.

A wrong guess: with writes that wait for a stalled disk, 1.0 reran only 18 of 32 maps in
`stalled-disks`, because the reruns stalled too. Real writes go to the page cache. With that it reran 48.

## 1.0 and the new failure handling

Seed 1 of each scenario, in simulated seconds, before reducers fetched batches. "1.0" is this model on the last commit with 1.0's
scheduler and fetch schedule, with 1.0's worker behavior: a holder is silent until its disk delivers,
and progress advances only after a read or a fetch is complete. That variant was not committed.

| Scenario | Maps | 1.0: seconds | 1.0: extra map attempts | Now: seconds | Now: extra map attempts |
|---|---|---|---|---|---|
| `no-fault` | 200 | 3.9 | 0 | 3.9 | 0 |
| `stalled-disks` | 32 | 13.1 | 48 | 11.8 | 0 |
| `stalled-disks-large` | 200 | 49.9 | 1,864 | 44.4 | 0 |
| `slow-disks` | 224 | Unfinished at 900 | 1,320 | 75.1 | 0 |
| `slow-disks-large` | 640 | Unfinished at 900 | 35,555 | 47.5 | 0 |
| `slow-links` | 256 | 46.7 | 0 | 46.5 | 0 |
| `slow-store` | 256 | 97.7 | 86 backups | 91.5 | 12 backups |
| `saturated-cpus` | 256 | 263.4 | 2,619 | 107.1 | 0 |
| `isolated-reducer` | 400 | 14.2 | 30 | 14.9 | 0 |
| `isolated-reducer-large` | 300 | 11.5 | 0 | 10.2 | 0 |
| `pause-with-full-scratch` | 16 | Job failed | 11 | 9.0 | 0 |
| `restart-with-full-scratch` | 16 | Job failed | 8 | 13.4 | 11 |
| `slow-map` | 8 | 864.5 | 84 | 52.4 | 1 backup |
| `lost-host` | 512 | 7.7 | 16 | 10.7 | 16 |

- `lost-host` became slower. The host's 16 runs and 8 ranges exceed the budget, so some wait for the
  6 s after which they count as lost. 1.0 repeated 25 reduces instead of 8.
- The model understates the isolated reducer of 1.0, which reran half of the maps on real processes.
  Its reducers are blocked silently and get a backup soon; with 150 workers no map reran.
- The backups of `slow-store` start before most workers are late, and use the whole budget.

## What counts as lost

`LossMonitor` reads the models: an ended process or session, a failed attempt, a deleted run, a drain,
6 s of silence or of unreachability, 30 s without progress. A loss justifies one more attempt of the
same task only, so that the unused allowance of one task cannot hide the waste of another.

Some faults cannot be told apart by any scheduler, and the first version of the check demanded it:

- A connection has two ends. A reducer that fails on half of the holders has lost its ranges, and a
  holder that several reducers alone fail on has lost its runs, whichever end the fault is at.
- An idle disk shows no symptom. If all disks stall while only a few have reads, the 1% limit on
  reruns would forbid what is right when only those few stall. Seeds therefore exempt those holders
  from the 1%, but not from the budget. A periodic disk probe in each heartbeat would remove the case.

## What it found

The first 3,000 seeds gave 107 violations. Most were gaps in the monitor, which did not count drains.
These were in the new scheduler; each now has a unit test or a scenario.

| Finding | Fix |
|---|---|
| The first reducer to report an unreachable or paused holder was blamed, and its ranges were repeated outside the budget. | Only a reducer that fails on several holders, and half of them, loses its ranges. Otherwise the budget pays. Reports about a silent holder blame no reducer. |
| A flapping verdict aborted the same range at each change. | Each verdict aborts once. |
| A gap in a holder's heartbeats reset its saturation. With all disks stalled and CPUs saturated, the holders with timely heartbeats looked slow. | The samples stay; only the timeouts restart. |
| All disks stalled during a query round. The runs of the few holders that had not answered moved, their new holders did not answer either, and so on: 55 reruns of 52 maps. | After a stall verdict, a later stall counts only once some holder has delivered. |
| At the onset of CPU saturation, one worker was 2 s late before any gap had raised the timeout. | Slightly late heartbeats of most workers give the longest timeout. Doubling the gap factor was rejected untried: it would slow detection in every large cluster. |
| A new or resumed execution stopped waiting for a holder's inventory once it was suspect, and reran its maps as lost. | It waits until the holder's runs are lost. |
| A leader whose log was blocked spent the budget, and its successor spent it again. | The log reserves half of the budget at a time, before it is spent. That delays the first optional attempt by one log write. |
| A coordinator that resumed from a pause wrote off a suspect worker before reading its messages. | The pause restarts that timeout too. |
| A worker that had held no run during a stall was slow as soon as it stored one. | Its timeouts start when it is first compared. |
| The same for lagging queries: the replacement of a slow holder lagged too, and lost all its runs. | No further verdict until some query is answered. |
| A file was sent twice more. Late failures of tasks that had met the second version pinned it again after the third, in turn, until the limit on versions failed the job. | The report of an attempt that started before the last pin only repeats its task. |

One violation of I1 was the model's: it looked up a range file's version after the write, found the file
deleted, and reported none, so a later overwrite went unnoticed. Real workers take it from the write.

Left as it is: a coordinator does not know the memory of an attempt from an earlier session that it
aborts, and may assign a task that waits briefly for the arena.

## Long runs

Four runs of 100,000 seeds, 5,263 of them with 64 workers or more, had no wrong output and no hang;
the second was stopped after about 80,000. The first three exceeded the budget in these seeds:

| Seeds | Cause | Fix |
|---|---|---|
| 52583 | The commit aborted the reruns of a drained worker's maps, then revoked a range and needed them again. | A running rerun continues during the commit. |
| 65742 | An isolated reducer's report, 28 s old, and another reducer's new one together blamed a holder that others had read from in between. | A finished reduce clears the holder of older reports. |
| 32484 | That fix, at the end of a partition: clearing one side's reports moved the blame to the other side. | Reports in both directions are not cleared. |
| 17568 | Of three workers, two could not reach each other. That counted as a partition, and one lost its runs although the third was idle. | One broken link isolates its two ends for up to 5 minutes. |
| 12 seeds, such as 63019 and 25388 | The checker's. It had exempted all seeds that replace input, and then counted attempts as lost when the record of a new version was written, which can be long after the pin, or never. | A map counts as lost if its files' pinned versions changed between two of its attempts and its run is not in the log. |

The last rule describes real repeated work: a run that was made from a version whose pin a takeover
lost is not adopted when that version is pinned again.

The fourth run, on 2b4c8b3, had no violation. In the seeds with only uniform overloads, 250 of 389,959
maps reran, exempt ones included. The fixes were found with these same seeds, and the new workloads of
one seed in 11 alone gave two violations, so other seeds will probably find more.

300 chaos runs on 2b4c8b3 (seeds 4001 to 4300; 6,467 faults, 2,816 jobs) had no violation, and neither
had 300 on f879784.

## Cost

At `-O1`, a seed of up to 7 workers takes about 30 ms, against 9 ms before, and one of 64 to 300 workers
about 1 s. The default test run therefore has 150 seeds and the scenarios instead of 2,000 seeds.

## Restoring the checks

Release 1.1 had passed its last 100,000 seeds partly because checks had been loosened. Each was
restored in its own commit, and seeds 1 to 14,000 then ran on the unchanged scheduler.

| Restored | Seeds that failed | Cause | Fix |
|---|---|---|---|
| A leader may start right after a power loss | 25, such as 96 and 1404 | It waited 2.5 s for workers that notice after 4 s, or after 10 s if they await a Welcome. | It waits 6 s; the Welcome timeout is 4 s. The checker now counts absent workers as lost after 6 s, not 0.4 s. |
| No exemption from the 1% limit | 5165, 7724, 13611 | All disks stalled while most were idle. | Workers probe their disks. |
| 900 s to finish, 120 s to clean up | 13731 | A slow holder kept the runs that the budget did not cover. | They all move. |
| 5 s of isolation, 30 s of stall | 5053967 | A reducer lost its ranges after 2 s of reports. | 3 s |
| Only other versions excuse a map | 13069, 25388; later 3606, 7001562, 7004826, 7007470 | A takeover lost the pin of a resent file, and its runs were not adopted. | `runs-belong-to-files.md` |
| A failed digest task excuses nothing | None; 1644 after the timing had shifted | Files resent with equal bytes failed the job. | The same |
| Counts span the plans of a job | 57 of the first 2,000, such as 66 and 88; 5014999 | A misstated size discarded the plan and every run. | The same |
| The budget holds after a rollback; changed input allows only `input_changed` | None | | |

Two failures were the test's own:

- Seed 5050831: the monitor skipped its sample during a 61 ms pause of the leader, and so missed the
  sixth second of a silence. It now skips only pauses that the leader notices.
- `paused-inventory` with seed 19: the inventory arrived before the pause. The pause now starts when
  the worker sends its Hello, and 300 seeds pass.

The monitor follows two new rules of the product. A run counts as lost once if its disk has been
slower than another worker's for 3 s. A silence continues an earlier one that ended less than 1.2 s
before. The first version compared with the median disk, and failed seed 2089, where moving runs from
four slow disks to the two fast ones was right.

The default run has 2,000 seeds again. A planted bug that one seed in 1,500 shows would still escape
whenever the timing shifts, so the two rare ones have unit tests, and the lease bug has a scenario.

On the final rules, 8,000 new seeds from 7200001 had two failures. 7200365 moved a holder's runs to
workers that had just restarted during a stall of all disks; a worker now counts as unconfirmed until
its first probe. 7202407 is open: 40,000 records, with four of five disks slow for good, were at 79%
of their ranges after 900 s. It is the first case for scaling that limit by workload.

## Input that changes

Runs now belong to files (`runs-belong-to-files.md`), so the input model was rewritten. A file is raw,
a stream or seekable, and its estimated size is 0 to 400% of the true one. A map reads run by run
through the real `RecordScanner`, and stores provisional runs before it meets a missing trailer.
Numeric order is no longer the stable order, so reducers break ties by rank. One seed in three changes
its files, at random times and within 300 ms of a listing, a seal, a takeover or a commit.
`InputChecker` keeps every state that the input has had.

All seeds mean other runs than before, the four `regression` seeds included. The causes of the old
failures have rules of their own: unchanged input may not fail a job (5007893, 1644), and no wrong
estimate or lost pin excuses a map (5014999, 13069, 25388).

### Rules that changed, for review

| Before | Now | Why |
|---|---|---|
| The output has the initial record count, and is the stable sort of the recorded versions. | It is that sort; the recorded sizes and checksums are true; the files existed together; each other file is reported, or held under an earlier name; omitted files were bad; no content is held twice or skipped wrongly. | The count changes. |
| No task starts before its cuts are durable. | No map starts before its split is durable, and no reduce before its seal. No run that the log names is deleted. | Cuts are hints. |
| `input_changed` is allowed after any correction. | It needs more than 8 changes, a file that vanished without another name, or a refused listing. | Stricter. |
| Maps are counted by index. | By split id, across plans and commands. A split is dropped only if a name or size among its files differs, and a job is released only when it expires. | Indexes last one epoch. |
| Other versions excuse a map unless its run is logged. | Each new version excuses one, and so does a pinned version that is no longer current. | A map replaces the digest task, which was not counted. A late submission can pin an old version. |
| A discarded plan excuses the reduces. | So does a seal of other splits or content, but no other seal. | |
| A failure or cancellation loses the running attempts. | So do a suspension, an input change and an unsealing. | They restart the execution. |
| | A result that no stored run holds is lost if the log lacks it. A map that is aborted after its file has changed is lost. | A map that only digests leaves nothing to adopt. |
| A map's size is exact. | Before its first result, the smaller of the estimate and the truth. | The budget knows only the estimate. |
| A drain loses a worker's runs once. | Once for each request. | A successor that lacks the first request aborts its maps. |
| No worker keeps an entry for a released plan. | No worker keeps a run. Without other faults, none keeps a dropped run when its job succeeds or is prepared. | A run set without runs has no file. |
| A map of a replaced file fails after its whole transfer. | At its first request, if the file was replaced before. | As a conditional GET does. |

The limits of all scenarios are unchanged. In the chaos runs, the three scenarios that change input
may return a job to an earlier phase. They must keep one job id instead, and the two that change one
small file must never return to zero finished maps.

### What it found

| Finding | Fix |
|---|---|
| A new leader adopted maps in every slot. They waited for cuts, and the sample waited for a slot, for ever. | An adopted map starts the sample's timeout. |
| Maps started before their plan was durable. A successor planned again and repeated them, and the runs of a job that was never logged stayed in scratch. | The map stage starts once the plan is durable. |
| A deletion waited for the log, while the next execution adopted the same run after its file was restored. | The same: inventories now follow the deletions. |
| A stream took longer than the median map, so it always got a backup and was read twice. | Lateness is relative to the size. |
| The holder of a stream was found slow for being busy, and the stream moved from worker to worker. | Empty slices make no holder slow. |
| Two of three holders were late for one query, with all disks equally slow. | No verdict while most queries are unanswered. A first try scaled the timeout by the number of runs, which was not the cause: both had a backlog of writes. |
| Each of the 240 parts of a resent file was attempted, and short link cuts during the sample marked six workers slow for 13 s. | One changed part stops the others. A late sample task marks nobody. |
| An S3 output kept the input list of an earlier commit decision. A late upload stayed if no leader ran for a minute. | Cleanup keeps only what the job's manifest lists, and is repeated for an hour. |
| A drain retried the maps of a renamed file for ever, and starved all others. | Already gone when found: a relocation is tried once. It has a scenario. |

Reading found one more, which 4,000 seeds had not: after `--duplicate-files skip` had dropped a copy, a
correction of the original at equal size left the copy out. It needs a change between two listings a
few milliseconds apart, so it has a unit test.

Of the 2,000 default seeds, 128 detect the planted bug that accepts provisional runs, 15 the one that
keeps them, and 8 the one in the seal hash. The last shows as a job that never ends, not as a wrong
order: workers keep the ranks of the earlier seal.

Seeds 400001 to 420000 on 8dc95ef gave no wrong output, and these seven failures. 100 chaos runs with
changing files gave none.

| Seeds | Cause, as far as known |
|---|---|
| 403161, 406557 | Still reducing after 900 s, on disks that stay 20 times slower |
| 401005, 411965, 413785, 418391 | Maps reran beyond the 1% limit or the budget |
| 411621 | A sealed job was continued with a new `--exclude` for a late file. The input list has the pattern, but not the file among `skipped_files`. Fixed in 43ac055: such a command lists the input again. |

On 7c86b17, 50,592 seeds from 9000000 to 9050999 gave 15 failures, and no wrong record. The first row is
fixed. The causes of the others were not investigated; all concern the cost of faults.

| Seeds | Check |
|---|---|
| 9002940, 9042405, 9044679 | As 411621 |
| 9005212, 9018527, 9023041, 9038420 | Optional work beyond the budget, by 11 to 49% |
| 9007229, 9027898, 9047588, 9049282, 9050536 | More than 1% of the maps reran without a loss |
| 9038379 | A map reran although a healthy worker held its run |
| 9020670, 9026619 | Not finished within the time limit |

## Narrowing the credits

The fifth and seventh audits found credits that were looser than those of 1.1.

| Check | Was | Now |
|---|---|---|
| Slow disk | Slower by any factor for 3 s | At most a fifth of another disk's work over 4.4 s, with reads waiting; once for each copy and job. Measuring work also ends the reset by a brief stall of the other disk. |
| Intermittent silence | Sampled, so that a punctual heartbeat could continue it | From exact message times: a gap of 2 s, under 0.8 s of messages, and a heartbeat that is 0.6 s late |
| Drain | Once for each request | Once, as in 1.1 |
| Leader pause | Sampled during short pauses | Never sampled, as in 1.1; also evaluated when a task is repeated |
| A result without a run | Lost whenever the log lacked it | Only if its session or its leader has ended |
| Input change, unsealing | Lost every running attempt | Loses no map. A suspension still does, like a failure. |
| Empty run set | No leak | A leak, as in 1.1 |
| Changing input | No 1% limit, and one client for each output | Both. Reruns for a new version or a deleted run, and their lost attempts, are not counted. |

The narrower credit for input changes failed 8 of the 2,000 default seeds: each change aborted all running
maps. The next execution now adopts them, and so does a new leader that has no plan yet. Restoring
`SecondReporterMoves...` showed that a finished reduce erased reports that had just moved a fault to the
holder. Such reports now stay.

Four checks were wrong, and now accept more. The ninth [audit](audit.md) reviewed them.

| Seeds | Check | Correction |
|---|---|---|
| 403161, 406557, 9020670, 9026619 | 900 s for any workload | 900 s for every 225,000 slices, which is what the slowest disk needs for their seeks |
| 9038379 | A healthy worker held a run of the split | Not if the split's result has replaced that run. Its deletion was waiting for the log. |
| 9005212, 11011756 | One credit for a map on an unreachable holder | Its run is lost in addition to a version that changes later |
| 12038901, 12041964 | A renamed file is never removed | It is, if its new name is excluded |

### The earlier failures

Diagnosed on bfa6256, or on 7c86b17 where they no longer failed.

| Seeds | Cause | Outcome |
|---|---|---|
| 9007229, 9027898, 9047588, 9049282, 9050536 | A query waited behind its holder's writes, on equally slow disks | Fixed (`failure-policy.md`); `slow-disks-with-stream` |
| 411965 | A general stall began during the confirmation of a slow holder, before the probes were late | The whole 5 s must follow the last general stall |
| 9018527, 9023041, 9038420 | A holder was found slow from old samples: reads of a cancelled job, or a peer's earlier rate | Partly fixed: most reduces must be waiting. See 12021528. |
| 418391 | A stall of 111 ms on the other disk reset the credit | The credit measures work |
| 401005 | At the onset of CPU saturation, one of two workers was 2 s late before the other was late at all | Stays: 2 reruns, within the budget |
| 413785 | A takeover aborted the move of a slow holder's run, and the successor began it again | Stays |
| 403161, 406557, 9020670, 9026619 | Hundreds of runs times up to 5,350 ranges, on disks that stay slow or on the one holder of a stream | The scaled limit. In 406557, moving the runs would have been faster. |
| 7202407 | No longer reproducible; its description matches 406557 | |

The four regression seeds became the scenarios `broken-link`, `ending-partition`, `links-broken-in-turn`
and `revocation-during-drain`, which assert their faults. Removing the rule of the first or the third fails
it. The fourth reran one map more without its rule, and now asserts the exact count. No removal of a rule
was found that fails the second. Seed 9042405 has a process test.

`broken-link` found a defect with its second seed. Two isolated reducers of three counted as a general
stall, and the job took 307 s instead of 37 s.

### 50,000 new seeds

Seeds 12000000 to 12049999 had no wrong output and no hang, and 13 failures. In the seeds with only
uniform overloads, 5 of 213,127 maps reran.

| Seeds | Cause | Outcome |
|---|---|---|
| 12003239 | A new leader without a plan aborted a running map | Fixed |
| 12006131 | A delayed heartbeat still showed a late probe | Fixed |
| 12016172, 12018176, 12030640 | The first narrowing allowed a lost result only after an election | The check includes a closed session and a replaced leader |
| 12038901, 12041964 | See above | The check |
| 12000026, 12029064 | A map that only digests was repeated across an input change, probably because its result arrived before the next plan was durable | Stays: one more read of a split |
| 12014628 | A slow submission probably pinned an old version, whose results replaced the current ones | Stays: the file is read once more |
| 12021528 | All disks slowed down fivefold, and the idle holders kept their earlier rates | Stays: 5 reruns of 303 maps |
| 12044056, 12049960 | As 413785; in the second, the first move had failed on a resent file | Stays |

## The seeds that stayed

[Budget seeds](budget-seeds.md) has the later outcome of those that stay here.

| Seeds | Cause | Outcome |
|---|---|---|
| 12014628 | A slow submission replaced a stopped job's input by its older listing. On real processes, the output then lacked a file that a preparation had sorted, and the job reported it as removed. | Fixed in 9c845d8: an inspection that a newer listing has overtaken is repeated, as it already was after a publication |
| 12000026, 12029064 | Results that arrived between two executions were dropped, and no inventory repeats that of a map which stored nothing | Fixed in 91e4040 |
| 413785, 12044056 | A new leader does not know yet that a holder is slow, aborts the move of its run, and begins it again 5 s later | Stays. Letting every started rerun finish fixed both, but added 11% of optional work and saved no time. |
| 12049960 | The moves failed on a resent file. A new leader read the new version without moving the runs, and then moved them. | Stays |
| 401005 | One of two workers was 2 s late before the other was late at all | Stays: it cannot be told from a pause |
| 12021528 | Idle holders keep their rates from before a general slowdown | Stays: behind one slow holder, the others are idle too |

`paused-inventory` passed 1,000 seeds. `lost-host` failed 7 of 200, each with 17 reruns against its limit
of 16. In six, the destroyed host held 17 runs. In seed 100, one rerun never arrived: it was assigned while
three of the dead host's workers were not yet suspect. [Both are resolved](#dispatch-and-backups).

## Removing rules

Each of 22 rules was switched off in turn, for the unit tests and all scenarios. Thirteen then ran seeds 1
to 2,000, and none failed a seed. The figures are sums, relative to the unchanged scheduler.

| Without | Seeds that changed | Time | Optional work | Outcome |
|---|---|---|---|---|
| Avoiding a worker that keeps restarting | 40 | 0.997 | 1.02 | 6,000 more seeds gave 1.000 and 1.00. Removed in bbf2e8e and then restored, because it names a crash loop in the status. |
| Pausing the reducers' clocks while most links fail | 1 | 1.000 | 1.00 | Removed |
| Pausing them while a holder is behind | 24 | 1.000 | 1.09 | Kept |
| The suspicion timeout that follows the longest gap | 182 | 1.001 | 1.12 | Kept |
| Leaving attempts that waited out of the median | 50 | 1.002 | 0.91 | Kept: it once prevented a timeout of 42 minutes |
| Reruns outlast a lost worker's single messages | 17 | 0.999 | 1.00 | Kept for long maps, and given a test |
| The least time for which a holder must be at fault | 28 | 1.000 | 0.99 | Kept |
| Comparing a late query with maps and other queries | 21 | 0.998 | 1.00 | Kept |
| Five conditions on slow or stalled holders and attempts | 0 to 2 each | 1.000 to 1.001 | 1.00 | Kept |

The last three rows guard reruns outside the budget. The model has missed such cascades before, so they
should go only after a comparison on VMs.

## Seeds 13000000 to 13049999

On bbf2e8e they had no wrong output, and 10 failures. The next section treats the three timeouts, and
[budget seeds](budget-seeds.md) the others. In the seeds with only
uniform overloads, none of 224,758 maps reran. `tests/planted_bugs/run.sh` detected all 12 bugs in one run
of the same commit. Seven of the seeds also fail on ebebd32; 13022050, 13025476 and 13046440 do not.

| Seeds | Check | Cause, as far as known |
|---|---|---|
| 13004145 | 900 s to finish | Still reducing on slow disks. With a longer timeout it succeeds at 1,017 s. |
| 13011416 | The same | A stream and its backup both ran on processors that stay 20 times slower. It succeeds at 1,911 s. |
| 13046440 | The same | One of two maps ran on a slowed worker, and the other failed. Without a finished map there is no median, and so no backup. It succeeds at 5,388 s. |
| 13025476 | Budget | As 413785: takeovers during the moves. Fixed. |
| 13022050, 13022698, 13044973 | Budget | A holder was wrongly found slow. Fixed. |
| 13011026 | Budget | Cut-off reducers made healthy holders seem unreachable. Fixed. |
| 13005129, 13029849 | Budget | A submission aborted running maps, and a stream's estimate inflated the budget. Fixed. |

Seeds 14000000 to 14029999 on 91e7027 had no wrong output and no timeout. Four [exceeded the
budget](budget-seeds.md): 14005598, 14008138, 14009394 and 14010150.

## Dispatch and backups

The sums are over seeds 1 to 2,000: simulated seconds until all jobs have succeeded, and the bytes that the
checker counts as optional. Any change shifts the later faults of a seed, which alone moves the first by
a few tenths of a percent and the second by several percent. None of these seeds failed.

| Scheduler | Seeds that changed | Seconds | Optional GB | Seed 13046440 | Seed 13011416 |
|---|---|---|---|---|---|
| 61e9e48 | | 61,801 | 3.09 | 5,388 s | 1,911 s |
| No task for a worker with a late heartbeat (a79a961) | 306 | 61,702 | 3.15 | 5,388 s | 1,911 s |
| That, and trials | 110 | 61,513 | 3.13 | 334 s | 1,911 s |
| That, and backups on fast workers instead | 259 | 61,884 | 2.99 | 5,388 s | 579 s |
| All three (3b4aa81, before its rebase) | 263 | 61,869 | 2.99 | 334 s | 579 s |
| Before and after suspension at a revocation (01c650d) | 0 | 61,761 | 3.69 | 334 s | 579 s |

The third row was measured before trials were limited to a sole worker, which did not change the fifth. It
also has the new order of backups after optional reruns. The last row includes other changes of main.

**A rerun on the dead host.** A host's workers become suspect up to 400 ms apart. A worker whose heartbeat
is 600 ms old now gets no task. Rating it as avoided worked too, but after a short pause of the coordinator
all workers would tie with those that oversubscribe their hosts. `lost-host` destroys host 1 again, and
asserts that exactly its 14 to 17 runs are recomputed. It and `paused-inventory` pass seeds 1 to 1,000.

**No median** (13046440). The map took 1,000 s on its slow worker, and reducing from that holder over 4,000 s.

| Option | Result |
|---|---|
| Extrapolate a median from running and failed attempts | Not built. It leaves the commonest case: one stream, or one late file of a prepared job. |
| A backup as a trial (chosen) | After 30 s, if 30 s more are expected. It is aborted after 10 s unless the original needs 1.5 times as long to finish. |
| The same for up to three workers | Two unit tests failed: two equally long reruns got a third. One of them will give a median anyway. |

`slow-sole-stream` takes 45 s, where its map alone took 277 s. On real processes, with one gzip file of 300 MB
and every scratch write of one worker delayed, the job took 37 s instead of over 150 s. With both workers
delayed, the trial was aborted after 11 MB. That is the cost for a healthy job with one long task: one
backup in its timeline. The budget is charged the whole task, so a trial must leave half of it, and the
task keeps its regular backup. In seeds 2,001 to 8,000, three trials on streams thus raised the optional bytes
from 11.2 to 14.1 GB; the time was 1.001 times as long.

Still without a backup: attempts that are all slow on several workers, and a sole attempt in a job that has
spent half of its budget. A trial that a takeover adopts is not aborted.

**A backup on a slow worker** (13011416). The links had recovered; the first diagnosis was wrong. Maps prefer
the worker with the least scratch in use, and that is the slowest. A backup now goes to the least loaded
worker, then to another host, and then to the one that has completed the most work
(`stream-on-slow-majority`). The duration of a worker's last attempt would be misleading: the last maps are
the smallest.

**Seed 13004145 still fails**, at 1,014 s. On 61e9e48, 37 of 38 disks stay at 1.5 MB/s and 4 ms a slice. One
stream gives 146 runs of 315 MB in all, and the output has 912 ranges.

| Work of the stream's disk | Seconds |
|---|---|
| Writing 315 MB | 210 |
| Reading them | 210 |
| Seeking to 146 × 912 slices | 533 |
| Sum; the job took 1,005 s after its faults | 953 |

So no schedule meets 900 s while one slow disk holds the stream. The limit allows for the seeks, but not for
the bytes. Two other schedules would meet it. Worker 0 had recovered, but ran no map afterwards, so nothing
showed that. Recomputing half of the runs on a second slow disk is a rerun under equal slowness, which the
1% limit forbids.

### Seeds from 15000000

Seeds 15000000 to 15059999 ran on 3b4aa81 before its last rebase, and 15060000 to 15099999 on 01c650d. They had no
wrong output and no timeout, and 12 failures.

| Seeds | Check | Outcome |
|---|---|---|
| 15024255 | A job with a higher priority waited | It was submitted during another job's commit, which then revoked ranges. Priorities were compared only at a submission. Fixed in 01c650d. |
| 15010692, 15021310 | Budget | Stay: the cost of a takeover beside a slow machine; see [budget seeds](budget-seeds.md#new-seeds) |
| 15039451, 15059807 | Budget | The checker's; corrected in 21bd65a |
| 15039247, 15070695, 15071484, 15076068 | Budget | [Four causes](budget-seeds.md#seeds-from-18000000), all fixed |
| 15069759, 15071286, 15097515 | 1% limit, by one rerun | The rerun of a deleted run became overdue during a general overload, and got a backup. One late attempt is no majority. The first two also fail on 61e9e48. [They stay](budget-seeds.md#seeds-from-18000000). |

## What it checks

As of release 2.0; from `docs/testing.md`.

- The invariants and balance, at every write and reply.
- With `--dataset`, D1, D3 and D4 and that no aborted job publishes. Up to three partitions share one input and the real log, while files change and transactions are aborted.
- That an output reports every file that it lacks, while files change.
- Completion and cleanup, once the faults stop. A job has 900 s, plus the seeks of its slices on the slowest disk.
- That a job without progress for 60 s has a `blocked_reason`.
- That each repeated attempt follows a modelled loss, or fits the budget.
- That faults on all workers alike cause no takeover, and rerun at most 1% of the maps.

A run that exceeds the time limit or the budget continues, so that its output is checked too.

`--capacity-faults` adds disks that hang permanently on up to half of the workers, files that only the large workers can decode, and drains of those workers. `--streams` sorts a few compressed files of several runs each. `--merges` takes sorted files as earlier outputs. `--preemptions` keeps replacing workers and racks under a job with run storage, which must finish meanwhile.
