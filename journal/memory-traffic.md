# One machine with all cores busy

## Problem

1.0 took 3.6 CPU s/GB on four cores and 6.2 on 32, with 20 GB of scan events in tmpfs. Its profile was flat. The cause could be memory traffic or shared hyperthreads, and the virtual machine has no hardware counters to tell them apart.

## Roofline

`build/bench/micro/scaling_benchmark` runs each elementary step on more and more threads. Nanoseconds per record of 100 bytes and thread, one run on an otherwise idle 32-vCPU AMD EPYC machine:

| Threads | Serial multiplies | Hash in L1 | Store | Load | Random gather | tmpfs write | First read | Second read | Delete |
|---|---|---|---|---|---|---|---|---|---|
| 4 | 21 | 7.9 | 9.2 | 6.4 | 19 | 47 | 24 | 16 | 18 |
| 32 | 24 | 16 | 54 | 30 | 61 | 123 | 173 | 34 | 87 |

It is both, and a third cause that nobody had guessed:

- **Hyperthreads.** The serial chain hardly slows, so the clock stays. The cached hash takes twice as long, so two vCPUs share a core.
- **Memory** delivers about 107 GB/s, or 0.3 ns per byte and thread. A store costs twice a load, because the line is loaded first.
- **The kernel's LRU lock.** Each 4 KiB page takes it when it is allocated, read for the first time and deleted. It had 10% of the samples on scan events and 26% on uniform records.

Bytes of memory traffic for one scan event, estimated from the passes and not measured:

| Pass | 1.0 | Now |
|---|---|---|
| Read into the map's buffer | 300 | 300 |
| Hash; key prefixes | 100; 75 | 0 |
| Sort entries | 130 | 110 |
| Gather | 164 to 240 | 164 to 240 |
| Compressed run, written and read | 60 | 80 |
| Store the window; merge it | 200; 100 | 100; 100 |
| Output ring, and the kernel's load of it | 300 | 0 |
| Output pages | 200 | 300 |
| Total | 1,650, or 5.0 s/GB | 1,200, or 3.6 s/GB |

So 1.0 was within a quarter of the memory's limit, and fewer instructions alone would have gained little.

## Changes

`188d208` against `cf90d87`, and against itself with one change disabled. `bench/run.py all-cores` with a new seed; ratios to 1.0 as geometric means of three alternating runs. The host had other load: standard errors are 0.01 to 0.05 for wall time and up to 0.04 for CPU time, so the small differences give only a direction.

| Variant | Scan events: wall | CPU | Uniform: wall | CPU |
|---|---|---|---|---|
| All changes | 0.84 | 0.75 | 0.81 | 0.66 |
| Without huge pages | 0.82 | 0.81 | 0.94 | 0.93 |
| and with 1.0's direct writes of 2 MiB from other threads | 0.88 | 0.89 | 0.93 | 0.95 |
| Without non-temporal stores into the window | 0.90 | 0.78 | 0.84 | 0.69 |
| Without reading in parts of 256 KiB | 0.90 | 0.78 | 0.83 | 0.69 |
| Merging 256 slices in batches, not by the tree (not kept) | 0.91 | 0.79 | 0.87 | 0.73 |

[local-io.md](local-io.md) had rejected buffered output, small reads and non-temporal stores. It measured on four cores, where memory is not the limit.

- **Huge pages.** tmpfs has none by default, but `MADV_COLLAPSE` gives them to one file. Each call waits for every CPU to drain its page lists. Batches of 2 MiB spent most of their time in that wait. With 12 MiB, allocated by the writer, a fifth of the CPU time was still idle, which is why the first row gains less wall time than CPU time. `b926d86` allocates in the background. With it, five alternating runs of `1d7a5c1` gave wall ratios of 0.835 ± 0.007 on scan events and 0.839 ± 0.012 on uniform records, and CPU ratios of 0.78 and 0.71. That shows no gain over the first row, but the two were not alternated with each other, and 1.0 itself was 11 to 15% faster in the later run. On uniform records the map phase is no faster than 1.0's (2.0 s): its tasks sort for 45 s instead of 59 s, but spend 58 s instead of 33 s writing to scratch. The mapped batch counts as resident memory, which limits its size.
- **Their cost.** On a virtual machine that returns free memory to its host, a huge page is usually one that the host must map again. There, beside other load, 8 GB of scan events took 2.3 and 3.0 s with them, 1.9 and 2.0 s without, and 2.3 and 2.9 s on 1.0.
- **Prefixes during the read.** The first part cannot predict which key bits vary in time-ordered input. Entries use the bits that have varied so far. A later bit only displaces lower ones, so earlier entries are converted with `pext` and `pdep`, without their records.

The remaining changes are attributed by profiles of the same workload, in ns per scan event:

| Change | 1.0 | After |
|---|---|---|
| First-level prefixes: cached, and masks transformed instead of values | 18 | 4 |
| Order check in the hash loop, without a branch; with the hash | 25 | 13 |
| Gather and sampling: locals in registers, smaller samples of small groups | 58 | 49 |

## Failed

Measured on a loaded machine, in ns per record.

| Attempt | Before | After |
|---|---|---|
| Dictionary in one pass with a branch; blocks of 4, 20 and 65 KB | 62, 48, 52 | 100, 54, 43 |
| The same without a branch | | 94, 68, 67 |
| Either, chosen every 32 rows | | 90, 49, 42 |
| Branch-free key comparison in the loser tree, 100 slices (the next match can no longer start speculatively) | 41 | 50 |
| Merge prefetch of 512 bytes into L2, not 256 into L1 | 38 | 38 |
| Insertion sort with its last 2, 4 or 6 entries in registers; a run | 14.8 | 12.3, 12.2, 13.8 |
| The same; a window of 3,400 slices | 10.8 | 11.4, 13.3, 15.1 |

Large jobs have blocks of 20 KB and thousands of slices, where none of these wins. For that shape, decoding four indexes for each load took 22 to 17 ns, and the cheaper prefixes took the batch merger from 56 to 52 ns (single runs). The encoder, at about 48 ns, is unchanged and is now the largest item.

Not built: sharing one index array between the columns of a wide field (an estimated 13% of the encoder), and partitioning records while they are read, which would replace the random gather.

## Huge pages were removed

On a machine that returns free memory to its host, 10 GB took 1.6 s after another run with huge pages, but 3.5 s after a run of 1.0, which takes 2.3 s. Their mappings also put 20 to 26 MiB above `--memory`. `09256ce` is the last design with them.

Wall seconds on an idle 32-core machine that keeps its memory, in three rounds. The host was busy during the third.

| Workload in tmpfs, 32 workers | 1.0 | Huge pages | None |
|---|---|---|---|
| `sort` of 10 GB of scan events, after a run of 1.0 | 2.45, 2.41, 2.51 | 2.02, 1.80, 2.01 | 2.05, 2.00, 2.01 |
| The same, after its own run | | 1.99, 1.97, 1.93 | 2.07, 1.94, 2.24 |
| `all-cores`, the faster of two orders | 3.88, 3.99, 4.59 | 3.17, 3.07, 4.15 | 3.19, 3.11, 4.37 |
| 10 GB of uniform records | 2.33, 2.56, 3.44 | 1.85, 2.01, 2.86 | 2.16, 2.48, 3.27 |

The order makes no difference there. Scan events gain at most 2% in the quiet rounds. Uniform records gain 13 to 19%, which is given up: it needs scratch and output in memory, and a host that never takes pages back.

The rest of the excess memory was heap. For 200,000 files on one worker of 64 MiB with 8 threads, in MiB above `--memory`:

| Variant | Peak RSS |
|---|---|
| 1.1 | 33 |
| With the hashes of each file's first records | 56 to 118 |
| and only two malloc arenas | 40 |
| Instead 512 files for each map, not 4,096, and no digests in open runs | 24 to 26 |
| Both | 13 |

## After runs belong to files

5bb761d against cf90d87 on an idle 32-core machine, in three alternating rounds. Each figure is the second
sort of a new input; the first was verified. These are scan events, because 1.0 cannot generate depot files.

| `bench/run.py` | 1.0, wall s | Now | 1.0, CPU s/GB | Now |
|---|---|---|---|---|
| `all-cores` | 4.31, 4.36, 4.35 | 3.52, 3.64, 3.16 | 6.48 | 5.24 |
| `many-workers` | 8.63, 8.10, 7.66 | 8.11, 6.84, 7.12 | 9.21 | 6.87 |
| The same on 32 workers of 256 MiB | 5.83, 5.79, 5.81 | 5.93, 5.39, 5.49 | 4.20 | 3.60 |

`all-cores` has 1.24 times the speed of 1.0. 1,000 workers take 1.30 times as long as 32, and the target is 1.25.
At the medians they lose 0.6 s in the maps and 0.8 s in the reduces.

42f6605 against 61e9e48, on another idle machine with a slower disk; medians (worst) of wall seconds in alternating runs.

| `bench/run.py` | Runs | 61e9e48 | 42f6605 |
|---|---|---|---|
| `depot-raw`, 10 GB in tmpfs | 3 | 2.45 (2.60) | 2.39 (2.41) |
| `depot-gzip`, 5 GB in tmpfs | 3 | 3.20 (3.52) | 3.21 (3.40) |
| `many-workers` | 3 | 8.97 (9.53) | 10.33 (14.09) |
| | 6, unverified | 9.69 (10.16) | 9.57 (10.12) |
| The same on 32 workers of 256 MiB | 3 | 7.66 (7.84) | 8.36 (8.49) |
| | 6, unverified | 7.22 (8.14) | 7.80 (8.02) |

The paired ratios of the six runs are 0.96 ± 0.03 and 1.04 ± 0.02, at equal CPU time. The two worker counts did not
alternate with each other, so their ratio of 1.23 does not replace the 1.30 above.
