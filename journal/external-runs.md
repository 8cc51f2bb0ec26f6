# Merging sorted outputs without maps

A merge of nights mapped every range file again: it sorted sorted records, wrote them to scratch and shuffled them. Now a sorted output is an *external run*, which reducers read from durable storage.

The reads and the search have [changed since](merge-speed.md).

## Decision

- **An external run has a run id**, in input order among the runs of maps. Its ordinals are positions in the output. Cuts, stability, hot keys and mixed input then need no rule of their own.
- **Reducers stream.** Each locates its two cuts, and merges in steps that end at the least buffered last key. Memory depends on the number of outputs, not on the range.
- **Only block checksums protect a read.** Versions are not pinned, so a copied output works, and a changed one is damaged. Release 1.0 has no block checksums, and is mapped. The commit's count and checksum come from the manifests.
- **Manifests have key samples**, 96 KiB for each output. They bound each cut's rank, and if the bounds prove the balance, no task runs before the reduces. Otherwise they are hints for the usual rebalancer, whose queries search tasks answer exactly.

| Rejected | Reason |
|---|---|
| Loading windows, as from holders | It needs exact counts, and every window edge reads a block of each output twice |
| Searches only | About 250 blocks for each range, which dominates a small merge |
| Giving reducers exact ordinals | The log would grow with ranges times outputs |
| Reading parts of raw blocks | Nothing would check them |

## Measurements

`bench/merge.py`, 30 zstd outputs of 60 MB, 8 cores of a machine with a load of 130, medians of three:

| | Sort | Merge with maps | Merge |
|---|---|---|---|
| CPU s | 11.0 | 9.3 | 6.7 |
| Scratch over stored input | 0.09 | 0.78 | 0 |
| Time over transfers at 3 MB/s, one run | | 1.21 | 1.14 |

The target of half the sort's CPU time is missed. In a profile of the workers, encoding with its verifying decode is 34%, decoding 17%, and the merge 11%. A sort has the same encoding and read-back. With 1,000 outputs of 1 MB, a worker has 114 MiB, but the merge takes 1.5 times the CPU time of a sort, because each slice is smaller than a block.

## At scale

The cost model gives 4.3 hours for 1.2 PB of incompressible records on 250 hosts, and gave 24.8 with maps. Files stored at 15% take 2.5 hours. An output of 22,000 ranges has no room for samples, so searches take 87 minutes and most of 476 million GETs: each cut costs 13 dependent reads in each output, and each sampled key one. With 40,000 ranges instead of 77,500, those take 3.0 hours. A key index in the checksum files would remove most of these reads.

## Wrong guesses

- Samples as a repeated message cost the coordinator a fifth of the merge's CPU time, because it copies and parses files often. They are now bytes.
- Each extent of a sample task had a copy of its file's samples, which took a worker of 16 MiB to 55 MiB.
- The simulator's first 300 seeds with `--merges` found that an outage during the comparison of a merge's files failed the job.
