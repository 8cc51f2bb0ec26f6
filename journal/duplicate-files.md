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

These figures predate the index of only the shared hashes (6c3fa59). It runs on the coordinator's event loop. The slowest status
of a job of 500,000 files of 20 records, at a load average of 35 to 57:

| Heads | With a sort of all hashes, s | With a filter, s | And without a map of the listing, s |
|---|---|---|---|
| Distinct | 4.7 | 2.7 | 1.7 to 2.1 |
| The first 7 records equal | 5.9 | 3.2, 3.9 | |
| All 16 equal, so refused | 3.5 | 3.3 | |
| 15 records drawn from 400,000 values | | 69 | |

The last row is near the worst case: each file has up to 150 candidates, and none matches. The limit of 256 keeps it linear.
Workers disconnect after 4 s, and the job succeeded once they had rejoined. A background thread would remove the stall, but
the seal would then have to prove that no map result has changed meanwhile.

Each late file was also compared with every source of its size, in case that was from release 1.0. That was quadratic.
Those sources are now indexed by size and time.

## Heads are not enough for `--exclude-sorted`

A file that is sent again has a source's head and size, and so has one with a correction in the middle. Skipping both loses the correction; refusing both stops every night on which a depot repeats an upload. Mapping such files and dropping them at the seal would move the reads to workers, but "no late files" would then be a failed job instead of a refusal. The coordinator therefore streams just these files, without a budget, and zstd files one at a time.

Moving these reads to workers needs no new task, because a map without runs returns a digest. But a submission would wait for
workers, which the repeated command of a finished job does not need today. The listing is a blocking call, so it would need a channel
to the scheduler, or have to be split in two. I estimate 150 lines, and did not build it.

A `chmod` changes a file's version. If its head then cannot be read, its name, size, inode and modification time count as proof
that it is sorted. A rewrite that restores the time is thus missed while the file is unreadable.

The first version held a process-wide lock during a zstd read. That deadlocked the simulator, whose threads are fibers. The reads are now serial within one call.

## Advice for late files

"Add `--exclude-sorted day`" was wrong from the second round on. The status has no access to storage, so it cannot name the late outputs. Instead, `--exclude-sorted day` covers `day-late-*`.

## Names, lines and signatures

- A header shorter than a record, with a last line cut by as much, puts LF at one offset of every record. So does a constant binary field. 1.1 accepted both; now both need `--record-terminator none`.
- Signatures were confirmed by 14 parsers. Bare magic numbers would refuse one random file in 32,768 as UTF-16, and every key that starts with `ORC`. Each pattern now includes the fixed bytes after its magic number. Files from gzip, pigz, bgzip, zstd, lz4, xz, bzip2 and pyarrow (Parquet, ORC, Arrow) are all recognized.
- The suffix lists stay. An unfinished upload without its original has no other file to be compared with.

## Cost of the checks

`perf record -e cpu-clock -F 4999` sampled all processes of `rangesort sort --workers 2 --threads 2 --memory 512MiB`,
kernel included. The input was 2 GB of `generate --distribution hourly-depot-files`, 32 files on tmpfs. The share is
that of all symbols of `input::`, the duplicate matcher, the seal, the head hashes, the signature patterns and `memchr`,
among about 35,000 samples. Kernel and allocator time of the listings is not attributed.

| Records | Share in three runs, % |
|---|---|
| Binary | 0.07, 0.11, 0.09 |
| The same as lines of text, so that each is checked | 0.74, 0.73, 0.74 |

The maps' record checksums take another 2.7 to 3.2%. They are not counted, because the output's verification needs them
without the duplicate rule. The goal of 1% does not hold for tiny files: see [their CPU time](coordinator-memory.md#cpu-time-with-500000-files).

## Coordinator memory

A job of 500,000 files took 711 MiB with head hashes, 1,182 MiB with the seal as well, and 781 MiB once the seal held one
list of files instead of four. One packed digest for each file (102baa5), the smaller index (6c3fa59) and a freed snapshot
(3794f39) together gave 429 MiB. [coordinator-memory](coordinator-memory.md#each-command-with-500000-files) has the other commands.

## The property test over nights

`test_input_nights.py` failed only the submission's listing, by broken links and upload directories. It now also fails three
listings of the seal and three of the commit. The unused seeds 910001 to 910200 pass on POSIX, and the 20 of them that ran on MinIO pass there.
