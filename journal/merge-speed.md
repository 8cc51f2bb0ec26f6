# Requests of a merge

**Problem.** On 128 hosts, the export of a night of 500 GB (48 GB stored, 2,004 ranges) took 85 to 113 s, against a limit of 12 s. Its search for boundaries moved 70 GB between hosts, and its reduces 218 GB, since MinIO reads an erasure block of 1 MiB for each small GET. So the number of requests matters as much as their order. See [external runs](external-runs.md) and the [time profile](time-profile.md).

## Where the search went

By reading, and confirmed by the request counts below:

- The hints were known keys near each target rank. Half of them were a file's *last* key, whose value starts somewhere in that file, so nearly every boundary needed samples.
- A sample is one GET, and a gap got at least 64. The samples of one file were read one after another.
- The samples of a round were limited by the number of holders, and a merge has none. That left 2 MiB, or six rounds for 2,004 gaps.
- Each reducer then bisected two files again: 18 dependent reads before its first record.

## Decisions

1. **One output is divided at its own files.** If a run has 90% of the records, the hints are evenly spaced file starts, and the default range count is a count of whole files. The manifest then proves the balance, so no task searches, and no reducer. If the output divides a hot value, the rebalancer counts the value's edges to show that it must be divided.
2. **Other hints are interpolated.** Keys are numbers in a mixed radix, whose digits are the bytes that are common at each index of the known keys. Evenly spaced ids then need one round.
3. **A probe is extrapolated from the previous block's density**, or else bisects.
4. **Searches take their samples in one round**, on up to 32 threads, also within one file. One or two outputs need a quarter of the samples for the same error.
5. **Reducers prefetch stored blocks.** Each run has two buffers of up to 16 MiB in the arena. One load has frames, their checksums and their source column, and the loads that are due go out together. Records are decoded and checked into 1 MiB, which stays in the cache. A run with less than 1.5 MiB reads as before, and so does a local file.
6. **A row may have any length** for which a stream has room (bug 774), and **slices that the upload limit makes smaller than two blocks are mapped** (bug 776).

## Measurements

MinIO behind a proxy that delays each GET of the input by 0.2 s; single runs on a busy machine, so the counts mean more than the seconds. The manifests have no key samples, like those of thousands of ranges. Eight workers of 256 MiB, scan events, zstd.

| Case | Change | GETs before | After | Before | After |
|---|---|---|---|---|---|
| 250 MB with a withdrawal, one reducer | 5 | 18 | 6 | 18 serial | 3 serial |
| 31 × 32 MB with withdrawals, one reducer | 5 | 1,108 | 310 | 188 serial | 8 serial |
| 1.6 GB in 64 files, to 64 ranges | 1, 5 | 955 | 193 | 16.9 s | 7.4 s |
| The same to 100 ranges | 2, 5, threads of 4 | 11,420 | 7,635 | 92.5 s | 44.5 s |
| The same | 3 and the rest of 4 | 7,635 | 6,572 | 44.5 s | 38.6 s |
| 31 × 64 MB in 4 files each, to 8 ranges | All | 8,650 | 8,177 | 116 s | 51 s |

The last three rows are the worst shape for interpolation: each file spans 16 or 256 shippers, whose ids are clusters. At 2,004 ranges a file has about one. With evenly spaced ids, a test finds five cuts in one round.

On 128 hosts, one run of the export took 46 s on a cluster that is slower than the one on which it took 85 s. It needed no search, and its reduces took 22 s instead of 34.

On an idle machine, `bench/merge.py` with 30 local outputs of 120 MB is unchanged, as it has samples and no latency: 1.10, 0.96 and 1.04 s before, and 1.07, 1.05 and 1.19 s after, each for 11.3 to 11.8 CPU s. A CSV night with a hot key and a record of 300 KB, in 501 or 1,002 files, is divided into 501 ranges in five rounds.

A profile of one export, by `perf` on the busy machine: 2.7 CPU s per GB of fixed-width records, of which decoding is 25%, including the encoder's verification, and encoding about 30%. The loser tree took 7% for a single slice, which is now copied. CSV takes 6.7 CPU s per GB: zstd 46%, and parsing 22%.

## Wrong guesses and rejected options

- I first interpolated between the bounds of a search, and gave up after a probe that did not halve the distance. That fails for every file that spans two shippers. The density of the probed block also holds near a cluster's edge, and its estimate for another cluster falls outside the bounds, which costs no probe.
- Weighting each byte by its frequency, as in arithmetic coding, was rejected by calculation: 2,000 keys give a binary byte's weight an error of 35%.
- A record stride for searches would save a calculated third of their probes for 31 nights, but needs exact rounds for hot values.
- More key samples in the manifest would cost every lookup and every sort.

## What stands in the way

A merge of several large outputs with clustered keys still needs up to four rounds, and each locates every cut in every output, as the reducers then do again. A key for every few blocks in the checksum files would make each of those one request, but it changes the stored format.

Of the 46 s of one night, about 9 s are the three listings of its input, each with the dataset's log. During the reduces, 26% of the cores were idle while tasks waited for the store: a host runs two reduces for each CPU, and each waits for its first blocks and for its upload. More reduces for each CPU were not tried.
