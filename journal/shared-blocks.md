# A shared block is an overlap

## Problem

The [overlap rule](overlap-rule.md) asked for a majority. An export that repeats the last quarter of the previous one was sorted beside it, and those records were billed twice ([bug 793](bug-793-files-that-share-half-are-both-sorted.md)). Small or corrected originals inside larger files were missed too (bugs 571 and 792). Stored digests cannot change, so only their comparison can.

## Options

| Option | Verdict |
|---|---|
| Refuse any shared minority of the sketch | Not built. It refuses every pair with a reference block or with double scans. |
| Refuse a block at other offsets in the two files | Not built. It misses a block at equal offsets, and refuses a reference block after a preamble of varying size. |
| **Refuse a block unless both files start or both end with it** | Chosen. The [window samples](window-samples.md) have positions. |
| **Count all of an embedded copy's samples** | Chosen. A corrected record no longer cancels a shared sample. |
| **Trust 8 sketch entries if none is absent** | Chosen. A shared quarter gives that in one pair of 65,536. |

A block is a run of windows in which those with a shared sample outnumber the others by 6. Samples that follow the start or the end of both files with gaps of up to 6 windows do not count.

## Rates

Percent refused, before and after. `overlap_benchmark blocks`, 2,000 pairs of 0.3 to 1.3 MB. Files of over 2 MB have more windows, so smaller fractions should be found there; that was not measured.

| The files share | 5% | 10% | 25% | 40% |
|---|---|---|---|---|
| One's end and the other's start | 0, 0 | 0, 39 | 0.1, 99.4 | 11, 100 |
| A block in their middles | 0, 0 | 0, 39 | 0.05, 99.3 | 11, 100 |
| Their start (valid) | 0, 0 | 0, 0 | 0.15, 0.15 | 9.6, 9.6 |
| Their end (valid) | 0, 0 | 0, 0 | 0.9, 0.9 | 24, 24 |
| Single records (valid) | 0, 0 | 0, 0 | 0.1, 0 | 16, 10 |
| Bursts of 50 records | 0, 0 | 0, 0 | 0.25, 0.45 | 17, 16 |

`overlap_benchmark windows`, 10,000 pairs, by the larger file's windows that the smaller one fills:

| The smaller file | 4 to 5 | 6 to 7 | 8 to 9 |
|---|---|---|---|
| Is a copy with 10% corrected | 43, 55 | 65, 89 | 68, 95 |
| Shares 25%, record by record | 0, 0 | 0, 0.02 | 0, 0 |
| Shares 10% in bursts | 0.01, 0.01 | 0, 0.14 | 0, 0.02 |
| Shares 25% in bursts | 0.4, 0.8 | 0.4, 4.1 | 0.1, 3.0 |

`overlap_benchmark`, 20,000 pairs, with 64 entries: an original in the middle of 3, 4 and 8 times its size went from 95, 56 and 3% to 100, 99.6 and 57%. The only distinct kind that changed is a shared 40% in a tenfold file, from 0 to 0.015%.

## Cost

Files that have the same block of over about 50 KB in their middles now need `--allow-overlap`, and so do some that share a quarter of their records in bursts. A pair whose sketches share nothing is not searched for a block.
