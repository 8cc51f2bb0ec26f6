# Batches and the sweep

## Problem

1.0 sorted 500 GB on 1,000 workers of 256 MiB with 49 million slices of 1.5 KB. Every window cost
one request for each holder, and on those VMs a request costs about 2.8 ms of CPU time, mostly in
network tunnels. With a capped page cache a holder's mean disk read was 5 KB, and the job was 39%
slower at 1,000 reads a second. A hard disk does 150.

The target shape is 2,000 ranges of 250 MB in 4 windows each, 3,400 runs on 250 holders, and 500
concurrent reducers of about 180 MB. For scan events, one holder then has 14 runs of 23 MB.

## Batches

A request covers adjacent windows. For that shape it makes 500,000 requests of scan events instead
of 2 million, and 1 million of incompressible records. These counts are calculated.

| Question | Choice | Why |
|---|---|---|
| One interval for each window, or one with inner cuts | Inner cuts | The holder sends one file range for each run, plus 8 bytes for each cut. It encodes no block again for an inner cut: the reducer divides that block. |
| Records that fit in memory together | One window | Blocks are decoded on arrival with no further copy, and need no inner cuts. |
| Where stored blocks go | A linked list for each run | A slice's stored size is unknown until its edge blocks are encoded. The bound on it can be three times the size of an 11 KB slice. |
| Receiving straight into the batch | No | The copy comes from the CPU cache, and covers only the compressed bytes. |
| Overflow | Fetch a shorter batch again | It needs a range that compresses 10% less than the mean, in a batch that was nearly full. |

## The sweep

[read-cache.md](read-cache.md) has replaced the page cache and the tuner of this section.

`bench/sweep.py` plays one holder of that shape: 500 reducer threads take ranges in key order, fetch
over TLS, and sleep 6 to 10 s for the upload. "Limited" is half of a VM's limits: 64 MiB of page
cache and 75 reads a second, by cgroup. A virtio disk with ext4, `read_ahead_kb` 8,192 and
`max_segments` 254.

```
bench/sweep.py --page-cache 64 --reads 75 build/bench/micro/sweep_benchmark 2000 1 115 8
```

| 322 MB of runs; idle 32-core EPYC, three runs | Seconds | Reads | Mean read | Read / served |
|---|---|---|---|---|
| Sweep, unlimited | 38.3 | 168 | 1.84 MiB | 1.0 |
| Sweep, limited | 39.3, 39.4, 39.8 | 247 to 278 | 1.8 MiB | 1.4 to 1.6 |
| No sweep, the kernel's read-ahead, unlimited | 38.3 | 4,916 to 5,090 | 63 KiB | 1.0 |
| The same, limited | Stopped at 60, three times | | | |

With one read for each slice, as in 1.0, these batches would need 28,000 reads: 373 s at that limit.

Cached runs take the earlier path, plus one `mincore` for each slice. Alternating the commits before
and after the sweep on the idle machine, `sort` of 10 GB in tmpfs took a median of 2.40 and 2.30 s
(nine runs each; 2.32 to 3.93, and 2.22 to 2.48). `fetch_benchmark` with kept connections, in us for
each request, median of three:

| Slice | Unix, before | After | TLS, before | After |
|---|---|---|---|---|
| 5 KB | 45 | 46 | 75 | 92 |
| 30 KB | 84 | 82 | 262 | 227 |
| 1 MB | 1,451 | 1,293 | 7,820 | 6,656 |

Only TLS with 5 KB slices is consistently worse (75 to 78, against 79 to 94); the cause is unknown.

### Getting large reads to the device

The guess was that `POSIX_FADV_WILLNEED` of 2 MiB is one read. It allocates 4 KiB pages, and the
device takes 254 of them at once. The rest of this section is single runs on a busy machine.

| Loading 64 MiB in aligned parts of 2 MiB | Reads | Mean read | CPU ms |
|---|---|---|---|
| `POSIX_FADV_WILLNEED` | 81 and 90 | 809 and 728 KiB | 24 |
| `pread`, read-ahead disabled | 85 | 771 KiB | 42 |
| **One fault in a mapping with `MADV_RANDOM` and `MADV_HUGEPAGE`** | 32 | 2,048 KiB | 4 |

The fault alone made things worse. A `pread` of such a page starts the kernel's own read-ahead, even
with `POSIX_FADV_RANDOM`, and 14 runs times several MiB did not fit in the cache. Copying from the
mapping starts none. `process_vm_readv` does that without the risk of `SIGBUS`. The price is that a
run that was loaded this way is not sent with `sendfile`.

| Limited | Seconds | Reads | Mean read | Read / served |
|---|---|---|---|---|
| Fault, then `pread` | 110 | 7,018 | 260 KiB | 5.8 |
| **Fault, then copy from the mapping** | 39.2 | 252 | 1.8 MiB | 1.5 |

A kernel or file system without huge pages in its cache gets the first row of the table before. A
cache in user space was not built: it would take 28 MiB or more from the arena, also when runs are
cached.

### Read size

A large read pays only if the cache keeps one for each run. Otherwise each 10 KB slice would cost
2 MiB. The cgroup's limit does not show what the cache will keep, so `ReadAheadTuner` compares bytes
read with bytes served. Its first version decided after 56 reads, and took a few scattered requests
for thrashing. Incompressible slices, two batches for each range (`1000 2 375 4`), 1,050 MB, limited:

| Decision after | Seconds | Reads | Mean read | Read / served |
|---|---|---|---|---|
| 4 reads for each run | 75 | 4,626 | 836 KiB | 3.8 |
| **That, and at least 512** | 40 | 2,465 | 1.8 MiB | 4.5 |

The sleeps alone take about 19 s, so this case is bound by the disk. Half of each read belongs to
the ranges' other batch, which is fetched an upload later. Ranges of one batch would avoid that
half; this is not measured.

### Order and admission

- A pass covers only the requests that waited at its start. Admitting later ones ahead of the
  current position would starve the others, since ranges keep arriving in key order.
- The sweep has its own threads. On a serving thread, a read would also delay cached requests and
  the adoption of new connections, of which only 22 may wait.
- A reducer does not ask all holders at once from the start. It asks another for each one that
  confirms a wait. Cached runs thus cause no burst of 40 MB towards one reducer, and the start of
  the phase no burst of 125,000 handshakes. Asking all at once was not measured.

## Limits

- Concurrent windows that are not adjacent, as with few large ranges, share no read. 2 GB in 24
  ranges on four workers of 64 MiB, with 128 MiB of cache, read each stored byte 6 times, in reads
  of 532 KiB.
- A rebalancing round with cuts all over the key space reads every run once.
- A reducer reads its own worker's runs on its own thread, outside the sweep's order. While that
  disk stalls, it neither releases its memory nor changes to another copy.

## The rival: regrouping on the holder

Commit 6313f24 (reverted by its successor) makes a holder copy its runs' blocks into one file in partition order, at its first
fetch, if `RANGESORT_REGROUP_RUNS` is set. A request then reads one contiguous range whatever the
order of the requests, for one more read and write of every stored byte while all reducers wait. It
gives the same output.

128 VMs, 500 GB of scan events, one unverified run each on one cluster:

| Scratch | Design | Reduce phase | Scratch read | Map reruns |
|---|---|---|---|---|
| Unlimited | Sweep | 41.6 s | 47 GB | 0 |
| | Regrouping | 44.7 s | 59 GB | 19 |
| 128 MiB of cache, 150 reads/s | Sweep | 51.7 s | 394 GB | 0 |
| | Regrouping | 55.0 s | 330 GB | 49 |

The sweep stays. Its lead of 3 s is about the noise, but regrouping needs twice the scratch, and a
holder that is copying looks slow, which caused the reruns. Both read each byte about four times
with the small cache, so that is not the sweep's order but the distance between concurrent ranges,
or the benchmark's way of capping the cache. We did not find out which.
