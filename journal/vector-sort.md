# Sort, merge and record hashes with vectors

## Problem

With inflation and the codecs faster, sorting, merging and three passes of record hashes were 2.1 of
the main job's 6.3 CPU s/GB on 32 Zen 3 vCPUs: 85, 62, 17 for `memcpy`, and 51 ns per record. Two
vCPUs share a core, so a stalled thread costs little. Instructions and mispredicted branches decide.

## Method

CPU ns per record, the best of five, on a Xeon VM (Emerald Rapids) whose other cores were all busy.
Equal runs differ by 10%. The map sorts 820,000 depot scans of a 20 GB day, read from memory; a real
map reads the first 10 ns of that from its cache. The window has 650,000. The AVX2 column is the same
processor with AVX-512 masked in `__builtin_cpu_supports`.

| | Before | AVX2 | AVX-512 | Memory bound |
|---|---|---|---|---|
| Keys, sort and gather | 104 | 66 | 50 | 25 |
| Merge of 64 slices | 74 | 38 | 29 | 17 |
| 250 slices | 80 | 41 | 31 | 17 |
| 4,000 slices | 82 | 66 | 53 | 17 |
| XXH3 of a cached record | 16 | 10 | 7.5 | |

The memory bound is the time for equal keys: one pass for the keys, and one for the copy.

## Changes, each on top of the previous ones

| Change | AVX2 | AVX-512 |
|---|---|---|
| Quicksort with bitonic networks instead of the radix sort; first level | 27 to 21 | 27 to 13 |
| That in later levels; inlined copies; with AVX-512, prefixes by `vpermb` and `vptestmb`. The rest of the sort | 64 to 58 | 64 to 41 |
| Adjacent small groups sorted together | 58 to 39 | 41 to 28 |
| Merging in batches of 512 KiB or 64 records for each slice, instead of the tree; 250 slices | 80 to 41 | 80 to 31 |
| Eight 128-bit products of XXH3 from 32-bit multiplications, for records of 65 to 128 bytes | 16 to 10 | 16 to 7.5 |

- **Digits of a radix sort are wasted on these keys.** A shipper has 10 bits of entropy in 33 varying
  bits. A partition halves its entries whatever their distribution, and has no branch to mispredict.
- **The first level left 118,000 groups of 6 entries,** at 240 ns each. Up to 64 entries whose prefixes
  differ only in their last third are now one group, if ties are at most 4 entries apart.
- **A small batch sorts in one level,** because its keys differ in about 50 bits. The cuts of all
  batches come from one sample. Batches of 6 MB, as before, needed two levels and two trips to memory.
- `verify` uses the reducer's order check: with the hashes, 1.13 to 0.61 CPU s/GB for `--output-only`.

## Other distributions

Sort and gather, then the merge of 250 slices, as before / AVX2 / AVX-512. The sort is without the third change.

| Distribution | Sort | Merge |
|---|---|---|
| uniform | 58 / 48 / 42 | 42 / 35 / 30 |
| zipf | 107 / 84 / 64 | 61 / 45 / 36 |
| single-key | 27 / 25 / 24 | 27 / 24 / 22 |
| sorted | 77 / 57 / 50 | 54 / 25 / 22 |
| duplicates | 99 / 94 / 74 | 110 / 49 / 37 |
| failed-reads | 82 / 82 / 62 | 74 / 43 / 32 |
| long-prefix | 108 / 90 / 83 | 120 / 80 / 68 |
| mixed-keys | 141 / 118 / 69 | 92 / 99 / 44 |
| tiny-records | 48 / 45 / 29 | 41 / 33 / 18 |

With AVX2, `mixed-keys` took twice the tree's time at 16 slices, so a key with a word of several loads
keeps the tree up to 400 slices. Every key keeps it up to 16, where `uniform` takes 27 against 34.

`sort` of 400 MB of each of the 20 distributions of `bench/skew.py`, on 4 workers of 256 MiB and 8 of
16 MiB, took 0.71 to 0.97 of the time of 160f1cec, as medians of three alternating runs on 8 cores.
That build also has the other changes of this release, and used AVX-512. The exception is
`small-files`: 1.05 and 0.90, and after the faster input list 0.93 and 1.04.

## In the main job

`perf` of 20 GB on 32 Zen 3 vCPUs, one run of each build, in CPU ms per GB:

| | Before | AVX2 |
|---|---|---|
| Sort, merge and `memcpy` | 1,640 | 1,280: gathers 370, prefixes 450, quicksort 265, ties 95, cuts 65, `memcpy` 40 |
| Record hashes and the order check | 440 | 260 |

That is 0.54 s/GB, half of what the first table predicts. The gathers and the prefixes are the passes
that read memory, so latency with 32 busy threads is the likely cause. The machine has no counters.

## Wrong guesses

- We wrote only AVX-512 at first. The machines of the main job have none, and gained nothing.
- A linear search for a batch's end, fused with its prefetches, was no faster than the existing
  binary search (33 against 36 at 250 slices, 28 against 26 at 16). c35c28d9 has it.
- Batches of 256 KiB to 1 MiB, and blocks of 64 to 1,024 entries, are equal within the noise.
- Page faults were 0.26 s/GB in a job of 4 GB on new workers. At 20 GB they are about 0.06: the arena
  already has huge pages, and each is cleared once.

## What remains

On Zen 3 both stages take 128 ns per record, three times the memory bound above. The first level's
13 MB of entries do not fit in L2, and the map's gather is random. Sorting cached parts during the read and merging them would cost about
as much (estimated 18 + 29 ns with AVX-512). Without AVX-512, a prefix of four words takes 65 instructions.
The second hash pass of a map only finds a fault earlier than the commit would, and was kept for that.

## AVX2 again

The main job on 8 cores of the loaded Xeon, with AVX-512 masked: 4 GB, `perf`, CPU ms per GB, two jobs of each
build. Inflation, which did not change, took 700 in both, and all functions 5,680 and 5,460.

| Change | Functions | Before | After |
|---|---|---|---|
| Entries that agree in their two highest bits are compared as doubles: `vminpd` and `vmaxpd` instead of five instructions | Networks | 208 | 103 |
| A key of up to 32 consecutive bytes: one vector finds the varying bits, and small groups need no sample | Prefixes and groups | 461 | 331 |
| The same vector checks the order | Order check | 52 | 26 |
| Ties are found four at a time, and one slice needs no table | Gathers | 235 | 227 |

`bench/main_job.py` with that size and a worker killed, three alternating runs, CPU s/GB as median (worst):

| | `depot-files` | `telemetry-files` | `message-files` |
|---|---|---|---|
| fdb44889 | 6.03 (6.10) | 7.21 (7.41) | 6.77 (6.79) |
| With these changes | 5.75 (5.78) | 7.04 (7.11) | 6.74 (6.83) |

Wall times on that machine moved by 4% in both directions. `sort` of 400 MB of 19 distributions, as three
simultaneous pairs with equal output, took 0.92 to 1.00 of the CPU time on workers of 256 MiB, and 0.95 to 1.01 on
16 MiB. The worst pair had 1.04.

On 32 Zen 3 vCPUs, the new build took 5.03 and 5.13 CPU s/GB under `perf` without a fault, and 5.32 with one and
without `perf`, in the first job of that machine. The old build was not run there, and **the target of 4.6 is missed**.
In ms per GB: output frames with their verification about 1,300, kernel 580, inflation 660, run codec 640, gathers
400, prefixes and groups 355, quicksort 250, hashes 300.

| Failed | Result |
|---|---|
| Merge batches of 32 or 128 records for each slice, instead of 64 | The searches take 140, 65 and 38; the gathers 330, 400 and 400. |
| Prefetching 32, 96 or 128 entries ahead | Equal, or 40 more in the groups |
| Ordinary stores for a decoded window, and no prefetch in its gather | 170 more |
| Inflating 64, 128 or 512 KiB at once | 65 more, 25 more, 15 less |
| Prefetching in a group's prefix loop; a second line in the first level's | Under 1 ns for each record, on the Xeon |

The gathers take 20 ns for each record and pass on Zen 3, and 11 on the Xeon with the same instructions, so memory
decides. The only single step of the required size is libzstd's decoding of our frames, at about 480, which is a guarantee.
