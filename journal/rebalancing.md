# Balanced ranges from any sample

## Problem

No range may exceed 1.1 times the mean, each window must fit in a slot, and parcels should stay
whole. A sample cannot promise this. It reads a few contiguous extents per split, and at 4,000
ranges it has about 600 keys per range: a standard error of 4%, so about 1% of the ranges are too
large even on random input.

## Design

This is the search; rebalancing-at-scale.md makes its counts cheap.

Maps partition at the sample's cuts. The coordinator then asks the holders of the sorted runs for
the exact rank of each cut. Where a range or window is too large, it samples that interval of the
runs, proposes cuts and counts them. A round is one query to every holder. Boundaries that are
already valid stay, because a cut inside a block makes the holder decode and encode that block.

With all sampled keys equal, the generated distributions took at most 7 rounds.

## Keeping parcels whole

The first version moved a boundary to the end of a parcel only if both adjacent ranges stayed
within the limit. The integration tests checked the same local rule, so they passed. A property
test that computes whether *any* valid partition keeps all parcels up to the divided one's size
whole failed in 392 of 4,026 jobs: a parcel of a quarter range needs its neighbours to move too.

The rebalancer now treats each counted parcel as an interval of forbidden ranks. A backward greedy
pass gives each boundary its feasible ranks, and a forward pass moves it as little as it can. Moved
boundaries are sampled and counted, which can reveal more large parcels, so this repeats up to 12
times and keeps the best result. The key sample uses the same function on sampled ranks.

| Option | Failures in 4,026 jobs | Rounds, Zipf | Rounds, only large parcels |
|---|---|---|---|
| Move one boundary at a time | 392 | 2.8 / 3 | 2.8 / 3 |
| Placement; count a parcel when a boundary falls in it | 8 | 6.5 / 13 | 15.3 / 27 |
| Also count each parcel above 5% of a range in a sampled interval (chosen) | 0 | 5.8 / 9 | 8.7 / 15 |

Rounds are mean / maximum over 20 seeds of the unit tests' model, with a real sample and up to 60
ranges. Distributions without parcels of 0.1 to 1.1 ranges take no more rounds than before.

With further seeds, 1 of 105,666 jobs failed, at a limit of 8 records per range. At 1,000 ranges,
Zipf took 17 rounds of at most 1,681 cuts and divided no parcel that fits a range. 500 parcels of
half a range among small ones took 61 rounds and divided 90; 7,000 equal parcels took 33 rounds and
divided 33. The minimum for those two was not computed.

Not built: counting a cut every 2% of a range and choosing boundaries by dynamic programming. It
would need three rounds, but 200,000 cuts for each holder at 4,000 ranges.

## Other misses

| Symptom | Cause | Change and its gain |
|---|---|---|
| 4 KiB records at 16 MiB: largest range 1.86 | One range per window gave 1,100 records per range, where the limit is looser | Default ranges hold 10,000 records if that still fills the slots: 1.098 |
| Keys of mixed types: 1.26 s against 1.01 s, and 7.2 CPU s/GB against 5.6 (medians of 6, 16 MiB) | The merge and the order check assembled both key words from up to three loads, only to find them equal | Compare masked record bytes first: profile samples in the assembly fell from 1,088 to 457; 6.7 CPU s/GB against 5.8 (one run) |
| 20,000 files: 0.4 s outside map and reduce | The coordinator made three serial `stat` calls per file | 16 threads: 3.2 s to 1.8 s for 100,000 files of 1 KB (one run each, loaded machine) |

The commit phase still costs 8 microseconds per input file. It lists the input again for late files
and writes the input list.

## Wrong guesses and open points

- Clustered and sorted input were expected to need rebalancing. With 32 extents per split on POSIX
  storage they took one round. S3, with fewer extents, was not measured.
- At 256 MiB, any phase of a 0.7 s job took 0.2 s longer at random, on scan events too. The cause
  was not found.
- Ten times the data took 27.6, 7.8 and 9.1 times as long in three alternating pairs, at equal CPU
  time per GB. The VM waited 153 CPU seconds for its host during those 103 s, so this neither shows
  nor refutes the target of 12.
