# One rule for duplicate files

## Problem

Release 1.1 found a copy only if its name resembled the original's. It compared files with earlier outputs by five relations, within four byte budgets, and an exhausted budget meant "different". So `cp ams-0800.dat ams-0815.dat` gave exit status 0 with doubled records, and so did a rotated log among five files with one first record. It also refused a reused name with a constant first record, with no override.

## The rule

Maps hash every record anyway. They now keep the hashes of the first 16, and `sort/duplicate_files.cc` decides from those, the size and the checksum. Except where a figure is given, the options were rejected on paper.

| Question | Options | Choice |
|---|---|---|
| Hash width | 64 bits add 240 characters to each entry of the input list. With 32 bits, 1.4 million files of two records would have about 230 colliding pairs. | 32 bits and at least two shared records. A file of two records must match at its 64-bit first record too. |
| By position or as sets | Positions miss a copy with one record inserted or removed. | Sets |
| A file of one record | It cannot be told from a constant first record. | It matches only under its own URL. So does a head of constant filler. |
| Outputs of 1.1, which have only the first record's hash | Taking a record that several sources share for a header is the rule that missed the rotated log. | Undecided, so refused; `keep` overrides. |
| Sources within one output | Comparing them again would require `keep` for ever, which turns off all other comparisons. | Not compared |

Each file is compared with those that share its rarest hashes, at most 256; with more it is undecided. CPU time of `find_duplicate_files` on synthetic digests, one run each on a loaded machine:

| Files | Constant records after the first | CPU s | Added MiB |
|---|---|---|---|
| 2,000 | 0 | 0.003 | 0 |
| 16,000 | 0 | 0.034 | 3 |
| 1,400,000 | 0 | 6.5 | 259 |
| 1,400,000 | 6 | 19 | 258 |
| 1,400,000 | 9, so all overlap | 13 | 259 |

It runs on the coordinator's event loop, which is too long at a million files.

## Heads are not enough for `--exclude-sorted`

A file that is sent again has a source's head and size, and so has one with a correction in the middle. Skipping both loses the correction; refusing both stops every night on which a depot repeats an upload. Mapping such files and dropping them at the seal would move the reads to workers, but "no late files" would then be a failed job instead of a refusal. The coordinator therefore streams just these files, without a budget, and zstd files one at a time.

The first version held a process-wide lock during a zstd read. That deadlocked the simulator, whose threads are fibers. The reads are now serial within one call.

## Advice for late files

"Add `--exclude-sorted day`" was wrong from the second round on. The status has no access to storage, so it cannot name the late outputs. Instead, `--exclude-sorted day` covers `day-late-*`.

## Names, lines and signatures

- A header shorter than a record, with a last line cut by as much, puts LF at one offset of every record. So does a constant binary field. 1.1 accepted both; now both need `--record-terminator none`.
- Signatures were confirmed by 14 parsers. Bare magic numbers would refuse one random file in 32,768 as UTF-16, and every key that starts with `ORC`. Each pattern now includes the fixed bytes after its magic number. Files from gzip, pigz, bgzip, zstd, lz4, xz, bzip2 and pyarrow (Parquet, ORC, Arrow) are all recognized.
- The suffix lists stay. An unfinished upload without its original has no other file to be compared with.

## Coordinator memory

Peak RSS for 500,000 files of 2 KB, one run each:

| Command | 1.1 | Now |
|---|---|---|
| `--exclude-sorted`, nothing late | 639 MiB | 575 MiB; 664 MiB before the input lists were parsed ahead of the listing |
| A whole job | 382 MiB | 711 MiB with head hashes, 1,182 MiB with the seal as well, and 781 MiB once the seal held one list of files instead of four |

The whole job is above the goal of 1 KiB a file. By heaptrack, its peak is now at the publication: three
copies of the splits' digests (170 bytes a file each), three of the packed list (110 each), and the input
list as one string (390). The scheduler, the state log and the publisher each hold a copy of the job.
