# Merging a window

## Problem

A reducer merges one slice of each run: 100 on one machine, 4,000 in a large job. The loser tree uses
offset-value coding, so shared prefixes cost nothing, but at 4,000 slices it took three to seven
times as long as at 100, for less than twice the comparisons. The likely cause: the current records
of 4,000 slices exceed the L2 cache and the TLB, and each step needs the previous step's load. The
machine had no hardware counters to confirm it.

## Options

The batch merger cuts all slices at a sampled key, such that the left parts fit its workspace, and
gives them to the run sorter. All of its loads can be prefetched. Its workspace is the reducer's
fetch staging, which is idle during the merge, so windows keep their size.

CPU ns per record for a window of about 80 MB, as tree / batches with 6 MB / batches with 1 MB of
workspace. Medians of five on a shared 32-vCPU AMD EPYC machine at load average 28.
`build/bench/micro/sort_benchmark` prints the first two figures for 100 and 4,000 slices.

| Distribution | 16 slices | 100 | 500 | 4,000 |
|---|---|---|---|---|
| scan-events | 26 / 39 / 35 | 36 / 42 / 38 | 53 / 48 / 65 | 128 / 56 / 105 |
| uniform | 23 / 40 / 44 | 33 / 46 / 41 | 41 / 56 / 52 | 218 / 52 / 103 |
| zipf | 38 / 60 / 51 | 48 / 68 / 58 | 67 / 67 / 67 | 161 / 74 / 116 |
| duplicates | 18 / 43 / 36 | 43 / 40 / 43 | 66 / 46 / 51 | 208 / 53 / 104 |
| mixed-keys | 43 / 58 / 52 | 54 / 57 / 60 | 63 / 56 / 75 | 249 / 78 / 156 |
| long-prefix | 36 / 62 / 67 | 54 / 44 / 73 | 96 / 90 / 114 | 230 / 117 / 258 |

## Decision

[vector-sort.md](vector-sort.md) has since lowered the limit to 16 slices for most keys.

The tree up to 400 non-empty slices, batches above. Each batch costs a binary search in every slice,
so batches also need room for 16 records per slice, which is the 1 MB case at 4,000 slices.

The first measurement showed batches losing on scan events (189 ns against 155). The cause was the
sorter's missing prefetches ([run-sort.md](run-sort.md)), not the design.

Not built: a tree of two levels with buffers between them, estimated at twice the cost of 64 slices,
which is no better than batches.
