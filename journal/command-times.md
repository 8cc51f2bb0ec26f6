# The commands beside release 1.2

## Problem

No command may take longer than in release 1.2 plus one read of the output. Nobody had measured that for 2.0. `bench/commands.py` now alternates two checkouts on 1 MB, 1 GB and 20 GB of scan events, and on 1 GB in 100,000 files. It found two large gaps: the Python reader, and many small files.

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
