# Window samples find a file inside a much larger one

## Problem

The [sketch](overlap-rule.md) is a uniform sample, and needs about 32 entries of the original to tell a copy from a shared minority. With a million extra entries for a job, a night of 40 TB found only originals of 12 million records, and no job found one below 1/128 of the larger file ([bug 53](bug-053-grown-copies.md)). Concatenation is the realistic case. Its first and last parts were already found by their segments and tail, but a middle part that arrives alone was not.

## Options

Only the last was built. The other figures are calculated, for 40 TB in 50,000 files.

| Option | Verdict |
|---|---|
| More extra entries | 19 million find 67 MB. A ratio of 40 for every file takes 64 million. |
| Samples outside the state log | They move the bytes, and leave the index and the tables of 31 partitions as large. |
| One hit of an anchor and the next 16 records | It proves 16 shared records, and not half a file. A reference block of 10% in a file of two sampling intervals is refused in one pair of five. |
| One hit nominates a pair for an exact read | The earlier file is usually archived. Double scans nominate most pairs of neighbouring depots. |
| Reducers count pairs of sources | Exact, but only within one job, after the seal, and only for outputs with a source column |
| Probe each record against the other sketches | It cannot find an original that arrives after the larger file. |
| **The smallest hash of each window of bytes** | Chosen. A copy in one piece covers whole windows, so the number of its samples hardly varies: 6 do what 32 random ones do. |

## Rule

A sample is the hash of two adjacent records, so that records which two files share one by one seldom count. The smaller file has smaller windows, so the larger file's sample is nearly always one of its own, and its index tells where. A file is contained if consecutive windows of the other have at least 4 such samples, and these span half of it. A sample that is not shared cancels one that is. One shared block of under half a file can never span half, so a reference block is refused no more often than before.

A file has 256 to 512 windows of at least 4 KiB, whatever its job. It gets more, up to 65,536, to keep them at a size of √B/4 to √B/2 in a job of B bytes, but not below 64 KiB. Beyond 65,536 files, a job divides 2²⁵ windows among them.

The extra entries stay, since only they find a reordered copy.

## Rates

`overlap_benchmark windows`, 10,000 pairs each, windows alone. Percent refused, by the number of the larger file's windows that the smaller one fills:

| The smaller file | 4 to 5 | 6 to 7 | 8 to 9 |
|---|---|---|---|
| Is a copy | 92.9 | 99.8 | 100 |
| Is a copy with 10% corrected | 42.6 | 64.6 | 68.4 |
| Shares one block of 49% | 0 | 0 | 0 |
| Shares 25%, record by record | 0 | 0 | 0 |
| Shares 10% in bursts of 50 records | 0.01 | 0 | 0 |
| Shares 25% in bursts of 50 records | 0.40 | 0.42 | 0.09 |

The bursts are the worst case: they are in the same order and at the same distances in both files. They are new false refusals; with 16 windows there were none. A minimum of 3 samples found 94.8% in the first column, and refused 0.03% and 0.87% of the bursts.

| Job | Smallest original in one piece | Before |
|---|---|---|
| 20 GB | 450 KB, at any ratio to 5,000 | 2.8 MB, and 1/128 of the other file |
| 40 TB | 15 MB, or 1/40 of the other file | 1.2 GB, and 1/128 |

## Cost

- **Maps:** 2.2 ns for each record (`overlap_benchmark 200 1000000`, two alternating runs, clang, a loaded machine). The main job at 2 GB took 565 ns of CPU time for each record on that machine, so this is 0.4%.
- **State, tables and lists:** 4 bytes for each window: calculated, 76 MB for 40 TB in 50,000 equal files, beside 51 MB of other samples. No job of that size exceeds 240 MB. A read of many such standalone outputs compares them in more batches.
- **Index:** 0.07 s instead of 0.02 s for 2,000 files of 8 MB, in one run. That is about 1.3 s more for each table of 50,000 files that a claim compares.

## What remains

To find every original of m bytes that arrives later, the digest of a file of n bytes needs n/m independent samples, since the earlier file may be gone. So every digest has a smallest original, and this one is within a factor of about 7 of that bound. The rule's 16 records would take a sample for every 1.6 KB: 100 GB for a night of 40 TB.
