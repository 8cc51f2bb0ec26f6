# The projection

## Problem

The projection gave 6.6 minutes for 40 TB. It charged nothing for a seek, a fetch request or a
rebalancing query, and had never been compared with a measurement. On VMs, requests and small reads
were what 1.0 spent its time on.

## The model

The scheduler, planner, rebalancer, `plan_batches` and `ReadAheadTuner` are the real code. A host
has queues for its CPUs, links, disks and share of the store. The sweep and an LRU page cache are
simulated request by request at the holders of 32 hosts, which represent the others; all 250
changed 40 TB by 0.5%. Keys are uniform, so one cache entry stands for the same 2 MiB of each run.

| Parameter | VMs | Servers | Source |
|---|---|---|---|
| GET, PUT, exchange | 158, 97, 167 MB/s | The link | `cluster_floor` |
| Their CPU | 0.8 of both cores at those rates | 0.6, 0.6, 1.2 s/GB | **Fitted**; the copy floor of one machine |
| Store request | As much as 6 MB | The same, and 30 ms | s3-request-size.md; 30 ms is assumed |
| Fetch request | 2.8 ms of CPU | 0.35 ms, and 10 us a slice | Phase times of 1.0; holder-count.md; 10 us is assumed |
| Sort, merge | 1.95 s/GB each | The same | 5.1 s/GB measured, less 1.2 of copies; equal halves are assumed |
| Listing | 0.25 ms a file | The same | **Fitted** to 1 s for 3,907 files |
| Host speeds | Evenly over 1 to 2 | Equal | The observed extremes |
| Busy disks | One | D T / (D + T - 1) of D, for T threads | A closed queueing network |

The three measured jobs share all values. The utilization of 0.8 is the one fit that matters. A hand
calculation gave 0.85, which met all three at the first attempt (+4, +9 and -5%); it became 0.8 when
faster builds were measured. 0.75 gives 80, 77 and 81 s, and 0.98 gives 95, 94 and 95 s.

| 500 GB on 125 VMs; single runs | Wall s: measured, model | Map | Reduce |
|---|---|---|---|
| 1,000 workers | 76 (an earlier build 81), 82.0 | 28.5, 26.9 | 43, 50.9 |
| 125 workers of 2 GiB; the earlier build | 74.6, 79.3 | 32.2, 29.6 | 39.1, 46.6 |
| 1,000 workers, small cache | 84.3 (90.3), 81.9 | (32.4), 27.5 | 51.7, 50.3 |

## Where it is wrong

- The reduce phase is 18% too slow with cached runs, and the map phase 6 to 8% too fast. The totals
  are better than their parts.
- **It misses the cost of the small cache.** It reads each byte 1.4 times, where the VMs read it 3.4
  and 4.3 times and lost 8 to 9 s. The cause of those reads is unknown (batches-and-sweep.md). It
  does agree with `bench/sweep.py`: 1.2 against 1.4 to 1.6 for scan events, and 5.3 against 4.5 for
  incompressible ranges of two batches.
- 3,000 ranges instead of 1,500 cost 2 s in the model and 5.8 s on VMs, where the reducers per host
  changed too.
- The VMs are bound by CPU, so they do not test the model of hard disks. None has been measured.
- Not modelled: reads of run indexes, fragmentation, sweep threads that wait for the same read,
  uneven or clustered keys, and that a map's chunks may be merged with reads below 2 MiB.

## 40 TB of incompressible records on hard disks

Four disks write 160 GB in 267 s. In reads of 2 MiB they deliver 381 MB/s, so reading it once takes
420 s. Fifteen minutes therefore allow no second read of anything.

| Plan and sweep | Maps, ranges | Map and rebalancing s | Reduce s | Read / stored | Minutes |
|---|---|---|---|---|---|
| Before: 20 slots of 1.1 GB, 4 sweep threads | 60,000, 20,000 | Over 2,000 | Stopped | | |
| Slots of 4 GiB | 13,334, 5,000 | 478 | 2,382 | 3.1 | 48 |
| and only 16 cuts per range | 13,334, 5,000 | 353 | 2,536 | 3.2 | 49 |
| and only ranges of one batch | 13,334, 11,250 | 1,295 | 772 | 1.6 | 35 |
| and both | The same | 359 | 774 | 1.03 | 19.2 |
| All three, and reads of 8 MiB | | 382 | 602 | 1.10 | 16.8 |
| All three, and 16 sweep threads | | 359 | 541 | 1.03 | 15.4 |
| **All three, and 64 sweep threads** | | 359 | 480 | 1.02 | **14.3** |
| All three, 16 threads and 8 MiB | | 382 | 422 | 1.09 | 13.8 |

- **Each batch of a range reads the runs again**, because a read of 2 MiB also covers the other
  batches of the neighboring ranges, and is evicted before they are requested.
- **Rebalancing was the surprise.** Counting at a cut that is not in the runs' indexes reads a block
  of every run. Thousands of cuts read everything, on one thread: 28 minutes a round. With 16 indexed
  cuts per range, nearly every boundary can move to one of them.
- Ranges of one batch with smaller slots need more cuts than the sample and the index cache allow:
  25,000 ranges spent 410 to 790 s in rebalancing.
- Larger reads were not chosen: the page cache has no unit above 2 MiB, and small caches would
  suffer. Raising the 8 MiB that one response loads at a time changed nothing.

The planner applies the three changes above 8.6 TB only. Their price is 5 concurrent tasks instead
of 20, which would limit a host that can move more than about 2.5 GB/s.

The margin is 4%, less than the model's error. Each further read of the runs, such as the VMs
showed, would add 7 minutes, and a rebalancing round for uneven keys up to 28.

## 400 TB on 1,000 workers

Two limits make today's code miss by far; neither is fixed.

- 105,000 ranges have 91 samples and about 3 cuts each, so the rebalancer counts at 120,302 new
  cuts. A holder then reads its 400 GB in 70 minutes, and the coordinator, to bound its memory, asks
  18 holders at a time: about 65 hours, by calculation. It needs a sample and cuts that grow with
  the job, or queries that use all disks and are sent to all holders at once.
- A reducer waits at no more than 256 holders, so a pass of 1,000 sees a quarter of the requests.
  It reads each byte 3.6 times, and the tuner shrinks the reads to a mean of 634 KiB.

Without the reads of rebalancing (`--free-queries`) it takes 2 h 14 min, and 34 minutes with
`--max-waiting-requests 1024` as well. With 12,000 or 20,000 ranges, rebalancing needs far fewer new
cuts (834 with 12,000), but ranges have several batches; those simulations were stopped unfinished.

## One planner, and rebalancing from key indexes

Rebalancing no longer reads blocks (rebalancing-at-scale.md), so the 16 cuts per range went. The model
charges for index reads, and 25 us for each end of a slice that is no hint. `--biased-sample` stands
for uneven keys: the sample sees half of the order, so most hints are useless. A hot key is not
modelled. The separate plan above 8.6 TB was replaced by a rule for the slot size; 40 TB, biased:

| Slots grow until | Maps, ranges | Rebalancing s | Reduce s | Minutes |
|---|---|---|---|---|
| 4 GiB, above 8.6 TB (before) | 13,334, 11,250 | 10 | 486 | 14.3 |
| A slice has 16 KiB | 80,000, 40,000 | 19 | 688 | 17.4 |
| A slice has 128 KiB | 40,000, 20,000 | 10 | 511 | 14.3 |
| A slice has 512 KiB | 13,334, 11,250 | 10 | 487 | 14.3 |
| The input fills 20,000 slots (chosen) | 40,000, 22,000 | 10 | 512 | 14.3 |

A rule on slices would also apply to 10 GB on workers of 256 MiB and 8 threads, and leave them 6
slots. The count of slots does not. It keeps 11 slots for 16 threads at 40 TB, where there were 5.

That rule alone was worse on few hosts, where a holder's read cache is divided among over 1,000 runs:
32 hosts took 281 minutes instead of 165. So slots also grow beyond 256 for each worker. Then 26
hosts sort 40 TB in 228 minutes; 24 took 260 with the same slots. One holder stood for all in these.

400 TB on 1,000 workers, biased, takes 144 s to rebalance. The job takes 132 minutes while a reducer
waits at 256 holders, and 39 minutes with `--max-waiting-requests 1024`.

`--measured full-size` is the 40 TB job on VMs, with CPU costs from 1.1's task times. It gives 5.3
minutes: 138 s of maps, 4 of rebalancing and 162 of reduces. No run of this design has checked it.

## Predicting the full size

The model gave 318 s for the run that took 399 s: maps 138 against 102, and reduces 162 against 279.
Its CPU costs came from task times of 1.1, and a lost host cost it almost nothing.

| Added cause | Value | Source |
|---|---|---|
| Compressed files cost the store only their stored bytes | `cluster_floor` of each cluster | Measured |
| A host's own CPU use | 10% | Idle phases at 10 TB |
| A slice: reducer's thread, holder, each cut that is no hint | 25, 15, 25 us | rebalancing-at-scale.md. Local processes took about 60 us in all with 64 runs, and 130 with 224 on a loaded machine. |
| A request, without its slices | 2 ms | holder-count.md |
| Each holder's serving threads are a queue, at its host's speed | Speeds 1 to 2 | Hosts mapped 2.5 to 4.5 GB at 10 TB |
| Sort and merge of `counter-ids`; gzip and zstd | 2.0, 1.75; +4.3, +2.8 s/GB | **Fitted** to the hosts' CPU time at 10 TB, and on 32 VMs |
| A lost host is silent, and every batch waits for its runs | | |
| Its store server stalls the store | 28 s | **Fitted** to the reduce phase at 10 TB |
| Busy CPUs at the floor's rates | 0.83, was 0.8 | **Fitted** to the six calibration jobs |

| Job | Role | Measured s | Model s |
|---|---|---|---|
| 500 GB: small workers, large workers, capped cache | Calibration | 76, 74.6, 84.3 | 81.7, 79.9, 81.4 |
| 128 GB on 32 VMs (125 measured): raw, gzip | Calibration | 94.5, 49.2 | 86.9, 47.3 |
| 10 TB, less 65 s that the next build removed | Calibration | 277 | 269 |
| 500 GB of depot files: raw, gzip | Validation | 118.1, 64.5 | 102.8, 57.0 |
| 40 TB with the destroyed VM only | | 399 | **326** |
| 40 TB, also with nine lost holders | Validation | 399: map 102, reduce 279 | 400: 105, 273 |

The validation was not blind. Its first attempt gave -12% (raw), -20% (gzip) and -17% (40 TB).

- **gzip:** I had fitted the codecs to the workers' CPU time instead of the hosts'. I had also compared with
  the mean of two runs, of which one had a floor of 101 s and not 93.
- **40 TB:** the model's CPU time was right at once, 5.8 s/GB on both sides, so the rest is idle time.
  Queues at the holders explain none of it. But the run had 657 reruns, about ten holders' maps, and 13 verdicts
  against holders. Each such loss stops every reducer for 8 s in the model. So **the model does not
  predict those losses, and without them it is 18% short**. Their times are assumed, their number is
  inferred from the reruns, and why the holders were slow is unknown.
- The number of runs at 40 TB was not recorded. The model takes the run size of the 10 TB job, which gives 22,000.
- The holder still models 1.1's aligned reads, not the joined reads or the borrowed arena. The
  keepalives of waiting requests cost nothing.

## Waiting at 1,000 holders

A permit for 256 requests served one reducer. Raising it to 1,024 would have left a worker five
permits, too few for 11 reducers at 250 holders. A reducer now takes further permits as it needs
them, so their memory (80 KiB a request) and descriptors are accounted as before.

| 400 TB, `--hosts 1000 --input-files 400000 --sampled-hosts 16 --tick-ms 500` | Read / stored | Minutes |
|---|---|---|
| One permit a reducer (the earlier model) | 3.6 | 132 |
| 17 permits a worker, from an eighth of the fetch descriptors | 1.88 | 55 |
| 29 permits, with those that transient connections cannot use | 1.06 | 40 |

Five reducers need 20, and so a limit of about 48,000 files. A few missing permits cost a whole pass,
because late requests miss the sweep. With 400 real workers of 2 GiB whose reads were blocked, a reducer had 409
descriptors instead of 273, at a peak RSS of 33 MiB both times. Those were Unix sockets; TLS was not measured.
25 hosts take 242 minutes for 40 TB, and 26 take 226.

## The commit's read-back

The model charged nothing for it. A verify task now costs GETs of 32 MiB on the store, the link and the CPUs, and
`verify_cpu_cost` on its thread: `verify --output-only` took 0.49, 0.60 and 0.67 s of user time for 1 GB. The measured jobs had no read-back, so `--measured` leaves it out. With `--biased-sample`:

| Data | Hosts | Minutes before | Minutes | Commit s, with its listing |
|---|---|---|---|---|
| 40 TB | 250 | 14.6 | 17.5 | 186 |
| 40 TB, `--tick-ms 500` | 26; 27; 28 | 226 on 26 | 252; 239; 226 | 1,553; 1,532; 1,472 |
| 400 TB, with the options above | 1,000 | 40 | 47 | 534 |

The links bound it: 160 GB for each of 250 hosts take 160 s. The second read of recent input files is not modelled.

## The coordinator's requests, and the export

An operation of the coordinator cost 100 ms and a listed file 0.25 ms, and every reducer bisected its cuts. Given the export's
input, that model gave 49.6 s for the measured 46.3, but only since its errors cancelled: 47 s of reduces where 22 were
measured, and 2 s of everything else.

| Parameter | Value | Source |
|---|---|---|
| The coordinator's read, write, small listing, page | 0.1, 0.2, 0.27, 0.43 s | Traces of a `submit` and a sync, between phases, on VMs with a GET floor of 103 MB/s |
| The same on other VMs | In proportion to the floor to the power of -2 | **Fitted** to two clusters: at 161 MB/s they took 0.04, 0.08 to 0.2, 0.1 and 0.18 s |
| Concurrent pages | Three at full speed | 8 pages took 1.4 s, and 24 took 3.3 s, with their hedges |
| Requests of each operation | `projection_requests.cc` | The code and the traces, including the export's |
| A worker's latency on VMs | Twice that of a read | 0.17 and 0.29 s in the two sorts' reduces |
| A cut within a file | Two concurrent GETs, then three probes | [merge-speed](merge-speed.md) |
| A merge's CPU on VMs | 0.6 + 1.3 s/GB | 1.9 s/GB in an earlier export on the other cluster; the division is assumed |

The state log has one write in progress, of a GET and a PUT. A night has up to three keys for each range. Its pages are serial
in all three listings, and 16 nights are listed at once. A reducer waits for its first loads, and prefetches the others, with
their source columns. The read-back hashes only stored bytes.

| Export of 500 GB, s | Before the reduces | Reduces | Commit | Cleanup | Total |
|---|---|---|---|---|---|
| Measured, once | 9.6 | 22.2 | 13.6 | 0.9 | 46.3 |
| First attempt | 9.0 | 17.5 | 8.8 | 0.7 | 35.9, -22% |
| Latency adds to a transfer, and is doubled; a read-back has a HEAD | 9.0 | 17.9 | 10.2 | 0.7 | 37.8, -18% |
| and a random host serves each step of a merge or read-back | 9.0 | 20.0 | 11.2 | 0.7 | **40.9, -12%** |

No value was fitted to this total, but the last two changes followed the miss, so **the export is a calibration**. I first
blamed latency: even 0.44 s, the mean in the export's own trace, gave only 39.5 s. The model's hosts never idled, as each
served its own tasks. With four tasks for each host in a closed network, a fifth of the hosts have no work, and 26% of the
real cores idled. Sorts keep their own host, with which their costs were fitted.

The rest of the miss is probably stalls, which the model lacks: 1% of the reduces took over 14 s, and one small listing of the
commit 2.4 s. The host at half speed is not modelled either; speeds are 0.67 to 1.33, as in the other jobs.

The nine sorts are now off by +10, +9, -1, -3, +2 and -4% (calibration) and by -7, -5 and -3% (validation). Before, it
was +7, +7, -4, -9, -4, -3 and -13, -12, +1%. They were measured with older builds, which made other requests.
`projection --export-on-vms GET PUT EXCHANGE` projects the export on another cluster: 24.8 s for `161e6 110e6 224e6`.

### The month

`projection --input-bytes 1.36e15 --hosts 250 --input-files 748000 --sorted-outputs 34 --sources 50000 --tick-ms 500`, with
all three fractions at 0.15, has 87,500 ranges:

| Model, s | Submission | Search and seal | Reduces | Commit | Minutes | Million GETs |
|---|---|---|---|---|---|---|
| Release 2.0 ([month-profile](month-profile.md)) | 187 | About 5,900 | About 3,300 | About 1,000 | 174 | 572 |
| Its costs, with the new hints and one round | 187 | 291 | 3,261 | 1,002 | 79 | 206 |
| With the coordinator's requests | 325 | 325 | 3,246 | 1,168 | 84 | 73 |
| `--probes-per-cut 13` | 325 | 325 | 3,326 | 1,168 | 86 | 162 |
| The same with `--page-seconds 0` | 3 | 187 | 3,326 | 819 | 72 | 162 |
| `--store-latency-seconds 0.2` | 325 | 325 | 3,816 | 1,169 | 94 | 73 |
| **Now: an export lists its input once** | 325 | 49 | 3,246 | 846 | **75** | 73 |
| That with `--probes-per-cut 13` | 325 | 189 | 3,326 | 846 | 78 | 162 |

The links bound the reduces and the read-back, and 2,244 pages each listing. Four rounds of 187 s, for clustered keys, would
give 88 minutes; that is calculated, and lacks the samples of those rounds. With `--biased-sample`, 40 TB take 17.4 minutes
on 250 hosts and 239 on 27, and 400 TB take 47. The late file of [month-profile](month-profile.md) takes 19, 33 and 18 minutes.

Not modelled: a sync's claim and log entries ([dataset-requests](dataset-requests.md)), text, the sizes of manifests and of the
commit's metadata, and the coordinator's CPU time. The scheduler's alone is 66 s for the month, and its longest event 3 s.
No measurement checks a search, or a merge of more than one large output.

### A blind test, which failed

Before the export ran on a third cluster, `projection --export-on-vms 60.85e6 51.35e6 98.17e6` gave 67.6 s. It took 53.4, 42.8 and 51.8 s, so
the projection was **31% off, and misses 15%**. Against the run of 53.4 s, the model has 16.0 s before the reduces instead of 6.2, and 19.9 s
after them instead of 8.8, but 31.8 s of reduces instead of 38.4. Its request latencies grow with the square of the GET floor, a fit through two
clusters. This one's floor was low because of a few slow hosts, and its coordinator's requests were no slower. No parameter was changed afterwards.
