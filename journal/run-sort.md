# Sorting a run

## Problem

Tracking numbers share long prefixes and consist of digits, so the first 8 key bytes nearly always
tie. The target was about 100 ns per record for checksum, sort, gather and merge together.

The lower bound is memory access: one sequential pass and one random read of each record, which
spans 2.5 cache lines. A run of equal keys, which only makes sequential passes, takes 15 ns per
record; random keys take 28.

## Design

An entry is one 64-bit word: a record index, and a prefix packed with `pext` from only the key bits
that vary in its group. Entries are radix sorted, and ties form the groups of the next level. The
sort is incremental, so the records that a small group loads for their keys are still cached when
they are gathered, checksummed and compressed.

## Changes

CPU ns per record for sort and gather of 84 MB, on a shared 32-vCPU AMD EPYC machine. Load from other
programs changes the times up to threefold, so each row compares alternating or concurrent runs.

| Change | Distribution | Before | After | Kept |
|---|---|---|---|---|
| Prefetch with volatile assembly | scan-events | 169, 252 | 70, 87 | Yes |
| | uniform | 84, 65 | 39, 48 | |
| Prefetch 64 entries ahead, not 24 | mixed-keys | 117, 144 | 88, 124 | Yes |
| `prefetcht1`, not `prefetcht0` | uniform | 38, 59 | 25, 49 | Yes |
| | scan-events | 72, 76 | 54, 79 | |
| Prefetch 512 entries ahead | scan-events | 54, 79 | 64, 118 | No |
| 64 key bytes per pass, not 32 | long-prefix | 100, 79, 82 | 93, 80, 74 | Yes |
| Digits of 13 bits, not 11 | scan-events | 81, 79, 83 | 79, 77, 82 | No |
| | uniform | 51, 53, 54 | 60, 57, 55 | |
| With those, one more bit for small groups | scan-events | 79, 77, 82 | 75, 72, 78 | No |

The first row was a compiler effect. GCC 12 treats a function whose only statements are
`__builtin_prefetch` as free of effects and removes its calls: the program had no prefetch
instruction at all. On an idle machine out-of-order execution hid most of the loss (scan events 55
to 75 ns). It showed as a threefold slowdown once other cores used the memory, as they do in a real
job. Check the disassembly, and measure under load.

## Remaining cost

On scan events, 29% of the time is the radix sort, which needs several passes because 1,024 shipper
codes are spread over more than 30 varying bits. `mixed-keys` is the slowest distribution of
100-byte records; its key words are assembled from several loads each.
`build/bench/micro/sort_benchmark` prints all distributions.
