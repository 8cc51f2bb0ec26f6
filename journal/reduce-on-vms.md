# The reduce phase on VMs

## Question for a cluster

On 128 VMs the reduce phase takes 20 s, where its transfers need 7.6 s and its computation 4. Its workers
use 3.6 CPU s/GB, against about 2.4 on one machine. Which functions, in the workers and in the kernel, take
that time? One machine has no tunnels, no TLS between hosts, and no hypervisor that supplies pages late.

32 VMs with workers of 128 MiB and 1,000 ranges have the blocks and slices of the 128, at a quarter of the cost.

## The profile

125 GB of gzip files, commit fdb44889, `perf` on three hosts (AMD EPYC with AVX-512), one unverified job. The
reduce phase took 19.6 s, as on 128 VMs, and its workers 3.8 CPU s/GB. Percentages of that phase's samples:

| Part | % | Of that |
|---|---|---|
| Tunnels and kernel threads | 21 | |
| MinIO | 13 | |
| Idle | 10 | |
| Workers | 55 | Output frames and their verification 14; serving, TLS and sockets 9; interrupts 7; decoding 6; merging 5; first use of pages 3.5 |

No function has more than 4%. The workers' excess is mostly interrupts that are charged to them, page faults, and serving.

- **A wrong guess: that the number of requests decides.** Each host sent half as many as on 128 VMs, of twice the
  size, and the phase was no shorter, although clusters differ by 20%. One request for each host instead of each holder was therefore not built.
- **A wrong guess: that fetch, merge and upload need more overlap.** The cores are 90 to 95% busy. Four reducers
  on each host already overlap them.

## One holder on one machine

`slice_benchmark` writes 12 runs of the job of 500 GB, and serves and decodes their 24,000 slices. It reproduces the
cluster's 15.2% of stored bytes, and shows two causes.

1. A block ended at each of 8,000 cuts, so it had about 150 records. Its dictionaries and headers take 700 to
   1,500 bytes, and a record about 9.4.
2. The sample of a gzip file is its start, and depot ids rise through the day. All hints therefore lie in a tenth of
   the records. Almost every cut needs a search at the holder, and every slice two edge blocks, each with a whole
   dictionary. Serving takes 58 ns for each record, against 7 with fair hints.

Sizes are percentages of the records, and times CPU ns for each record, on a loaded Xeon with AVX2 only. The serving
times of the last four rows come from simultaneous runs with the first of them, which took 65 or 66.

| `depot-files`, hints from file starts | Stored | Sent | Serve | Decode |
|---|---|---|---|---|
| Before | 15.4 | 15.9 | 58, on another occasion | 50 |
| Blocks of columns cross the cuts between the windows of a range | 13.7 | 14.5 | 65 | 50 |
| One search for all cuts of a slice; one system call for a cached block | | | 62 | |
| Instead of single records, the search decodes all keys of a block | | | 57 | |
| **Only the 64 around the key index's estimate** | | | **49** | |

| Sent, before and after | `depot-files` | `telemetry-files` | `message-files` |
|---|---|---|---|
| Hints from file starts | 15.9, 14.5 | 19.3, 18.7 | 13.4, 12.6 |
| Fair hints | 15.0, 13.6 | | |

With fair hints, decoding rose from 40 to 47 ns, since each window decodes its block's dictionaries again. Blocks
cross cuts only if a range is expected to be one request; otherwise each request would divide them.

| Rejected | Result |
|---|---|
| Also crossing a range's cut after less than half of a mean slice | Sent 14.3 instead of 14.5, but with fair hints 13.9 instead of 13.6, at twice the serving time |
| A price of 20 ns for a stored byte, instead of 8 | Sent 14.2, for 27 ns more. On the VMs those bytes cost 5 ns. |
| Decoding only the dictionary values that a window uses | Under 1 ns |
| Sampling whole small files | Not built: it suits this generator, but not depots with different shippers, or hourly files. |

## On the VMs again

Second question: do the cheaper slices shorten the phase where tunnels and the hypervisor take most of the time?
Another 32 VMs, the same job, three alternating and verified runs. The new build is 73691d01 before its last
rebase, so it has other changes too. The first job had a cold store cache.

| Build | Wall s | Reduce s | Workers' CPU s/GB | Runs, GB |
|---|---|---|---|---|
| fdb44889 | 42.1, 37.4, 36.5 | 16.9, 16.2, 16.8 | 5.68, 5.25, 5.33 | 18.7 |
| New | 35.8, 37.2, 36.1 | 16.1, 16.7, 16.4 | 5.14, 5.30, 5.26 | 16.9 |

**The runs are 10% smaller, but the time is equal within the noise.** The changes were worth about 2% of it by
calculation. They were not run on 128 VMs.

## What stands in the way

- The output crosses the network 3.3 times: upload, shards and read-back. That is half of all bytes. Frames of 1 MiB
  instead of 256 KiB save only 2.3% with `zstd -1`; `--compression columns` saves 40%.
- Dictionaries for the whole job would take the runs from 14.5% to about 10%, which is 7% of the bytes on the wire.
  Every task and every stored run would then depend on them.
- New workers first touch their memory in this phase. Doing so while the coordinator rebalances could hide 3.5% of
  it, but takes page cache from the runs for workers that may never reduce. Not built.

## Retransmissions

Question for 32 VMs. On 128, the reduce phase moved 154 GB where its runs and output account for 135. Between network namespaces
with busy cores, 11% of the shuffle's bytes were needless TCP retransmissions. Do the VMs' tunnels show those too, and does the job
get faster without them? Only real hosts have those queues and round-trip times.

Commit 28969790, 125 GB, no fault, two alternating unverified jobs for each kernel setting. Counters are those of one host.

| Setting | Retransmitted segments | Reduce s | Sent in the reduce phase, GB for each host |
|---|---|---|---|
| BBR, with tail loss probes (the default) | 1,416, 1,490 | 16.5, 16.3 | 1.04, 1.03 |
| BBR, without those probes | 44, 66 | 17.0, 16.4 | 1.09, 1.03 |
| CUBIC | 1,446, 1,360 | 15.8, 16.1 | 1.04, 1.06 |

The probes exist on the VMs, and nearly all are needless. But removing them changes neither the bytes nor the time measurably.
The excess over 135 GB is still unexplained. The cluster cost 11 core-hours.
