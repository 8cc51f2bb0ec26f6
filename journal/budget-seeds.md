# Seeds that exceeded the budget for repeated work

## Problem

Sixteen simulator seeds failed the checks on repeated work ([simulator](simulator.md)). All reproduced
on 61e9e48. Each was traced with every assignment's need, the checker's count of losses for its task,
each charge of the budget, and the inputs of the serving and link monitors.

Any change shifts the timing, so a seed that passes proves little. Each fix of the product has a unit
test that fails without it.

## Causes

| Seeds | Attempts beyond the budget, and why they started | Outcome |
|---|---|---|
| 13005129 | A submission to a running preparation queued the job again, which aborted all maps. One had just finished without storing a run, so its split was read again. | Fixed in 8fb3984: the execution restarts and adopts its maps. |
| 14009394, 14010150 | A preparation omitted a bad file. The restart forgot that another file had changed, and attempted its splits again with the stale version. | Fixed in abe4692: it keeps those failures. |
| 13029849 | Six backups. The budget was twice a stream's estimate of 147 MiB, although its map had finished and the whole input was 79 MiB. | Fixed in ab0cad9 and 2c93dc8: a smaller true size replaces the estimate. |
| 13022050, 14005598 | Moves of a holder's runs, 3.5 s into a stall of its disk. The network had delayed its query for the rest of the 5 s. | Fixed in 776d04f: the probe must stay late for 3 s. |
| 13044973 | The same moves, 1.1 s after the disk had recovered. The confirmation ran on while heartbeats were delayed. | Fixed in 6bc085c: a verdict needs a heartbeat of the last 0.8 s. |
| 13022698 | The same moves, with all disks equally slow. The holder's reads waited behind the writeback of two reruns. | Fixed in 6c9e9e4: it is not compared until a disk of the median rate would have written them. |
| 13011026 | Reruns for three healthy holders. Of four reducers on a cut-off host, two had reported up to 32 holders, and two only the three whose slices they lacked. Four reducers outnumbered three holders. | Fixed in d245e45: a reducer that is in more failed connections than a holder is no evidence against it. |
| 413785, 12044056, 13025476 | A new leader aborted the moves of a slow holder's runs, and began them again. | Fixed in 9788ccf: a predecessor's reruns finish. |
| 14008138 | Reruns for a holder that had been unreachable for 40 s. The log was lost meanwhile, and the checker had credited the loss to the forgotten job, whose runs the new one adopted. | The checker's; corrected in 4e313f6. |
| 12049960 | A leader began the moves for a stalled holder, and they failed on a changed file. Its successor read the new version, skipped the stored runs, and moved them once it had found the holder slow itself. | Stays: the cost of a takeover beside a slow machine. The file's change only makes the first move fail. |
| 401005 | One of two workers was 2 s late at the onset of CPU saturation. | Stays: the cost of a machine that seems paused. The 2 reruns are within the budget, but above 1%. |
| 12021528 | After all disks slowed down fivefold, idle holders kept their earlier rates, and two busy ones seemed slow. | Stays: the cost of slow machines. The seed passes now, but only because its timing has shifted. |

## New seeds

Three runs during these changes had 60,000 seeds, no wrong output, and 8 failures: 15,000 from 15000000,
30,000 from 16000000, and on 4fcb8ff 15,000 from 17000000. Seeds 4601, 15021310, 15039451 and 15059807 are
from other runs.

| Seeds | Cause | Outcome |
|---|---|---|
| 15010303 | The first fix of 13029849; see the wrong guesses | Fixed in 2c93dc8 |
| 16027136 | All disks stalled. The only responsive worker was found slow for a late query, and its runs moved when the other returned. | Fixed in 41e4521 |
| 16008754 | A file was read again, and its maps skipped the runs of a holder that was known to be slow. Their moves read it once more. | Fixed in 4fcb8ff: those maps store them. |
| 15039451, 15059807 | A map that stored nothing finished on a worker that was cut off from the coordinator. The checker knew the loss of such a result with a session, but not after 6 s of absence. | The checker's; corrected in 21bd65a. |
| 15010692, 15021310, 16025567 | As 12049960 | Stay: the cost of a takeover beside a slow machine |
| 16016521 | A holder was unreachable for 5.4 s, and again 0.3 s later. The reports add the two up, and the checker does not. | Stays: the cost of a cut-off machine |
| 4601 | A rerun ended on a slow holder just after its disk had improved from 20 to 4 times slower, and moved while the verdict lasted. | Stays: the cost of a slow machine |
| 17004423 | Scratch stayed full, and the job was resumed three times. Before each failure, it read all unmapped splits to look for bad files (0bc2528). | Fixed: that commit was [reverted](scratch.md#runs-of-a-bad-file). |
| 17006330 | Not the budget: still reducing after 900 s, on disks that stay 20 times slower. It also fails on 61e9e48. | Stays: the cost of slow machines |

## Seeds from 18000000

| Commit | Seeds | Wrong output or timeout | Failures | Reruns in seeds with only uniform overloads |
|---|---|---|---|---|
| 5917466 | 50,000 from 18000000 | 0 | 3 | 0 of 218,242 maps |
| 156517e | 20,000 from 19000000 | 0 | 0 | 0 of 83,139 maps |

The table also has the remaining seeds of the [run from 15000000](simulator.md#seeds-from-15000000).

| Seeds | Cause | Outcome |
|---|---|---|
| 18025554 | An input change. A map found a file changed, which aborted the file's other maps. 5 ms later, a submission whose listing preceded the change restarted the preparation. It forgot the failures, and attempted those splits with the stale version. | Fixed in 7c7a704: failures on a changed file outlast a submission of the same version. |
| 15076068 | The commit aborted the moves of a slow holder's runs, and revoked 15 ranges 145 ms later. The moves began again. | Fixed in 156517e: they continue, like the reruns of lost runs. |
| 18009998 | A worker joined and got two maps 8 ms before the leader crashed. The successor's log lacked its arrival, so it did not wait, and repeated the maps 4.1 s after the crash, before the worker had reconnected. | Stays: the cost of a takeover |
| 18030220 | One of two workers received 14 reruns while all disks became 20 times slower. It then delivered nothing for 9 s, behind their writeback, and its runs moved. The time allowed for writeback counts only runs that arrive while a holder serves, at the last measured rate. | Stays: the cost of slow machines |
| 15069759, 15071286, 15097515 | The rerun of a deleted run became overdue under saturated processors, or in 15071286 a slow store, and got one backup. That is within the budget, but above 1% of 37 to 58 maps. | Stay: the cost of a machine that seems slow |
| 15039247 | As 16008754 | Fixed in 4fcb8ff |
| 15070695 | As 17004423 | Fixed in df3575d |
| 15071484 | As 15010303: a stream's true size raised the budget to 109 MB, against the checker's 33 MB. | Fixed in 2c93dc8 |

The last three fail on 01c650d, and each passes there with only its fix applied. Their traces are equal
until the fixed rule applies, so these passes are not due to shifted timing.

Two fixes were rejected on paper:

- **No task before a worker's arrival is durable** (18009998). A worker that reconnects would be idle for
  as long as the state volume is full, to save the tasks that start within one log write.
- **No backup for a sole late rerun.** Only one worker is late, so nothing tells a general overload from a
  slow worker, and in the reduce phase all reducers wait for that rerun.

## Seeds from 20000000

There were 20,000 from 20000000 on b01e3bc, 50,000 from 21000000 on 281cf0f, and 50,000 from 22000000 on 5a757c2. None had a
wrong output. Eight failed, and each of them also fails without the changes of [host-faults](host-faults.md).
The causes come from the event traces alone.

| Seeds | Cause | Outcome |
|---|---|---|
| 21001431 | A preparation omitted a bad file and ended. An aborted backup of that file's map then stored one more run, which stayed until the next submission. | Fixed in 5a757c2 |
| 20005361 | A rerun ended on a holder that had been found slow meanwhile, and moved. | Stays, like 4601 |
| 21016860, 22037508 | The rerun of a deleted run got a backup under a general overload. | Stay, like 15069759 |
| 21042485 | A worker seemed paused at the onset of CPU saturation. | Stays, like 401005 |
| 21037817, 22016395 | A holder was found slow after stalls of disks, and the checker did not credit the moves. | Stay; which side is wrong is not established |
| 20019369 | Not the budget: the maps of large streams took 725 s, and the job was still reducing after 900 s. | Stays, like 17006330 |

## What each change costs

Sums over seeds 1 to 2,000; each row includes those above it. Optional work is repeated work for which
the checker knows no loss.

| Change | Simulated seconds | Optional MiB | All repeated MiB |
|---|---|---|---|
| Before (61e9e48) | 61,801 | 2,943 | 150,523 |
| A submission keeps running maps | 61,670 | 3,412 | 137,190 |
| A preparation keeps its failures | 61,653 | 3,489 | 137,059 |
| A stream's true size replaces its estimate | 61,604 | 3,752 | 137,240 |
| The probe stays late for 3 s | 61,593 | 3,750 | 137,202 |
| A recent heartbeat | 61,593 | 3,750 | 137,202 |
| Time for writeback | 61,598 | 3,750 | 136,978 |
| Cut-off reducers are no evidence | 61,597 | 3,750 | 136,962 |
| A predecessor's reruns finish | 61,602 | 3,750 | 136,980 |
| Unrelated changes of dispatch and input (4e313f6) | 61,896 | 3,656 | 132,726 |
| Only a smaller true size replaces the estimate | 61,823 | 3,403 | 132,208 |
| The only worker is never slow for a query | 61,824 | 3,403 | 132,208 |
| A new version's map stores a slow holder's runs | 61,824 | 3,403 | 132,208 |

The first change saves 9% of all repeated work. Optional work rises with it, probably because the
checker no longer counts every running map as lost at such a submission, which had hidden later backups.

## Wrong guesses and rejected options

- **Raising the budget for an underestimated stream.** The first fix used the true size either way. That
  added 7% of optional work and saved no time, and in the new seed 15010303 small maps could spend 29% of
  the input.
- **Letting every started rerun finish** had added 11% of optional work. Keeping only those of an earlier
  epoch adds none: a leader that started a rerun itself knows when its reason has ended.
- **Dropping the old reports of cut-off reducers** was rejected on paper. With one range left and half of
  the holders unreachable, only those reports ever add up against the holders.
- **Treating no delivery as slow only with a late probe**, as for queries, was rejected on paper: a slow
  disk with large reads also delivers nothing for 2 s.

## Limits

- A slow holder that receives a rerun is found later, by the run's size divided by the median serving
  rate. The 30 s without a byte still apply. None of these rules has run on VMs.
- A move has no backup. In 413785 it went to a worker whose disk then stalled, and it waits for that disk
  with or without a takeover.
