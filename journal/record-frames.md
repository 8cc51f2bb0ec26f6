# zstd frames from record-aware matches

## Problem

libzstd's level 1 took 1.78 CPU s/GB of the main job, its largest item. Bytes from another encoder
must be decoded by libzstd before the commit, so the figure to minimize is encoding, that decoding,
and the stored bytes. A stored byte costs 3.6 ns in a local MinIO and about 70 ns on the test VMs, so
no ratio could be traded for speed.

`depot-files` alone misleads: a prototype that matched only the previous record lost a quarter of
the ratio on it, and none on other records. `telemetry-files` (binary) and `message-files` (delimited
text) were added first. The design was tuned on `depot-files` and `message-files`. One exception is
marked below.

## Design

1. A bitmap of the bytes that equal those of the previous record gives most matches.
2. A probe frame shows which fields have recurring values: fixed ones, and text between delimiters.
   Where such a field has changed, one hash lookup gives a match.
3. Each step is a separate loop without data-dependent branches. Entropy tables serve 16 frames.
4. libzstd decodes each frame in the reducer, and the result is compared with the records. That
   replaces its checksum, which would take 0.11 s/GB more.

libzstd writes the frames if the probe gives over 7% more bytes at a ratio of 10, if the file is below
4 MiB, if records are not of 16 to 1,024 bytes, and without AVX2.

## Results

`frame_benchmark`, clang 14, one core of a Xeon at load average 50, where all times are about 1.7
times those of an idle core. CPU s/GB include probes and the verification; medians of five.

| Distribution | libzstd: ratio | s/GB | Record frames: ratio | s/GB |
|---|---|---|---|---|
| `depot-files` | 9.91 | 2.22 | 10.08 | 1.34 |
| `telemetry-files` | 5.14 | 2.92 | 5.20 | 1.96 |
| `message-files` | 7.64 | 2.88 | 8.16 | 2.76 |
| `counter-ids` | 40.0 | 1.11 | 56.4 | 0.81 |

In the main job (20 GB, 32 Zen 3 cores, `perf`, three alternating runs) output frames went from 1.78 to
1.33 s/GB. Of that, matching took 0.34, block writing 0.21, XXH64 0.11, the verification 0.39, and
libzstd's own frames and the probes 0.25. The last was the policy's fault, and has since been changed
without a new run. Later readers decode these frames for 0.36 s/GB instead of 0.52.

The aim of 0.5 s/GB in all is missed, and `message-files` gains ratio but hardly any time.

## Options

A harness with g++ 12 on the loaded Xeon; `depot-files`, where libzstd took 2.1 to 2.2 s/GB for a ratio
of 9.95.

| Variant | Ratio | Matching | Writing | With XXH64 and verification |
|---|---|---|---|---|
| Only the previous record, AVX-512 | 7.34 | 0.13 | 0.27 | 1.20 |
| With the field of depot and status | 9.54 | 0.28 | 0.22 | 1.22 |
| With street and city too (commit 3afb6b47) | 10.17 | 0.27 | 0.20 | 1.20 |
| AVX2, with a scalar loop for each step | 10.11 | 0.61 | 0.35 | 1.69 |
| **AVX2, with matches listed at byte boundaries and vectors of sequences** | 10.09 | 0.43 | 0.27 | 1.44 |

- **Wrong guess: that the hosts have AVX-512.** The development machine has; the benchmark machine and
  the VMs do not. That version was also better on `message-files` (1.9 against 2.6). It was replaced
  rather than kept beside the other, since the two share almost no loop.
- **Wrong guess: that branch misses dominate.** With both threads of a core busy, time follows the
  instruction count, and the first branch-free version gained only 18%.
- A minimum match of 6 instead of 8 gains 0.5% of ratio, and complicates the boundaries.
- Tables for each frame gain 0.3% for 0.23 s/GB. Hash tables of 16,384 entries gain 0.1 to 0.5%.
- Without the test that a match replaces 3 changed bytes, `message-files` loses 6%.
- Skipping the lookups that an earlier match covers was no faster: it makes them one dependency chain.
- The costs with which fields are chosen first weighed time as on one machine. `telemetry-files` then
  had a ratio of 5.17 against libzstd's 5.60; with the VMs' price it has 5.49. This is the exception.
- Probing again whenever frames changed by 25% left 13% of them to libzstd. A hot parcel, or a region of
  small shippers, gave fields that suited nothing else.

## What stands in the way

libzstd's decoder takes about 130 instructions for each sequence, and a depot record needs two: that
is 44% of what remains. `zstd -19` reaches a ratio of only 12.0, because one Huffman table codes both
random time bytes and digits. [Column frames](field-codec.md) reach 17, in less time.
