# The commands beside release 1.2

## Problem

No command may take longer than in release 1.2 plus one read of the output. Nobody had measured that for 2.0. `bench/commands.py` now alternates two checkouts on 1 MB, 1 GB and 20 GB of scan events, and on 1 GB in 100,000 files. It found two large gaps: the Python reader, and many small files.

## Figures

Seconds on an idle machine with 32 cores and one disk; input in the page cache; medians of three alternating, verified runs, with the worst in parentheses. The build had the framing screen, the parallel filter and the single parse, but neither `vmsplice` nor the AVX2 loop. Release 1.2 has no datasets, so its plain commands are their limit. Bold cells miss it.

| 1.2, then 2.0 | 1 MB | 1 GB | 20 GB | 100,000 files |
|---|---|---|---|---|
| One read from the disk | 0.003 | 0.26 | 4.8 | 0.28 |
| `sort` | 0.080 (0.081), **0.096** (0.099) | 0.58 (0.74), 0.80 (0.91) | 20.9 (34.7), 21.8 (25.4) | 2.62 (2.83), **5.37** (5.40) |
| `dataset sync` | **0.161** (0.164) | **0.97** (0.99) | **37.7** (37.9) | **7.13** (7.66) |
| The same with nothing new | 0.021 (0.021) | 0.041 (0.048) | 0.056 (0.061) | 0.40 (0.49) |
| `read` | 0.005 (0.006), 0.008 (0.010) | 0.072 (0.083), 0.085 (0.093) | 1.14 (1.50), 1.03 (1.10) | 0.071 (0.071), 0.080 (0.109) |
| `read` of a dataset | **0.014** (0.016) | 0.093 (0.095) | 1.19 (1.22) | 0.101 (0.104) |
| `verify` | 0.006 (0.007), 0.007 (0.010) | 0.090 (0.119), 0.094 (0.103) | 0.97 (1.33), 0.74 (0.88) | 2.59 (3.08), 2.08 (2.41) |
| `verify` of a dataset | **0.014** (0.017) | 0.133 (0.138) | 1.08 (1.19) | 2.71 (2.71) |
| `read_records` | 0.17 (0.19), 0.17 (0.18) | 1.70 (1.73), **2.31** (2.58) | | 1.79 (2.26), **2.17** (2.70) |
| `read_arrays` | 0.16 (0.19), 0.16 (0.19) | 0.38 (0.41), **0.85** (0.89) | 3.69 (4.59), **12.2** (12.7) | 0.40 (0.50), **0.82** (0.86) |
| `read_batches` | 0.27 (0.29), **0.28** (0.29) | 0.51 (0.57), **1.06** (1.10) | 5.46 (5.77), **15.0** (15.3) | 0.62 (0.77), **1.02** (1.17) |

The disk decides at 20 GB, and the sync always ran after the sort. In single runs on another such machine, sync, sort and sync took 36.3, 37.7 and 33.1 s, so that gap is probably the disk's. For 1 MB, a sync calls `fsync` 160 times, a sort 92 times, and release 1.2 79 times.

The Python reader of the final code meets the limit:

| 1.2, then 2.0 | 20 GB in tmpfs, idle machine | 1 GB, at a load of 100 | 100,000 files, likewise |
|---|---|---|---|
| One read from the disk | 4.8, from above | 0.43 | 0.39 |
| `read_records` | | 3.18 (3.55), 3.33 (3.49) | 3.47 (3.54), 2.97 (3.02) |
| `read_arrays` | 3.80 (4.51), 5.02 (5.09) | 0.88 (0.98), 0.78 (0.82) | 0.71 (0.84), 0.88 (0.90) |
| `read_batches` | 6.03 (6.90), 7.84 (8.10) | 1.31 (1.50), 1.56 (1.56) | 1.26 (1.27), 1.42 (1.43) |

In the first column, both packages read one output of 2.0. On the busy machine, the final `sort` of 100,000 files took 11.0 (13.9) s against 5.4 (5.9), so that miss stands.

## The Python reader

The package is a [client of `read`](python-client.md). `read_arrays` took 12.2 s for 20 GB, against 3.7 s in 1.2. A pipe copies each byte twice, allocates a page for each 4 KiB, and holds one mutex during both copies.

| Transport | GB/s, three runs on a busy machine | CPU s/GB of both sides |
|---|---|---|
| Pipe of 1 MiB | 1.5 to 1.9 | 0.51 to 0.70 |
| Unix socket | 1.9 to 2.5 | 0.39 to 0.52 |
| `vmsplice` from a ring of 2 MiB, chosen | 2.8 to 4.1 | 0.24 to 0.37 |

A socket buffer of 4 MiB was no faster than the pipe. Shared memory would need a second protocol, and was not tried.

`vmsplice` passes references, so a page must not change while the pipe holds it. The writer asks `FIONREAD` before each piece, and calls `write` if the piece could still be unread, or if `vmsplice` fails. A reader that splices the pages onward would still see them change. So `--splice-output` is off by default, and only the package passes it.

## 100,000 small files

Each change by itself, in single profiles on a busy machine. Release 1.2 took 7 s there for `sort`.

| Change | Before | After |
|---|---|---|
| The [framing test](framing-test.md) screens 1 KiB first if the peak must be high | 35 CPU s | 5.5 CPU s |
| The comparison of sources fills its filter on 8 threads | 1.5 s | 0.7 s |
| `verify` parses the input list once, not twice | 5.7 s | 4.1 s |

The framing test also got an AVX2 loop, and the check of JSON token sizes searches with `memchr`; those were not measured by themselves. The screen was compared with the full test on 13,536 pairs of a file's start and a record size, from all generators, shared libraries and text. The full test refuses 7,552. Screening the first KiB lost 11 of them, all behind an ELF header. Screening the middle loses none, and 5 of 42,586 in a later, larger corpus, all in the interior of one library.

| Framing test of 64 KiB of scan events, with g++ | Microseconds | Finds lost, of 42,586 |
|---|---|---|
| Before | 730 | |
| Screen and AVX2, chosen | 76 to 90 | 5 |
| Also eight interleaved histograms: rejected, too little for its code | 66 | 0 more in the small corpus |
| Also the column rate from 21 records: rejected | 41 | 573 |

What remains is serial work of the coordinator. Each file now has a sketch, so `_inputs.json` has 89 MB instead of 42, and the coordinator packs the digests twice, compares them and writes them. The comparison could run beside the seal's listing, but their peak memory would then add up.
