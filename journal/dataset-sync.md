# What `dataset sync` decides itself, and what it leaves to a job

## Problem

Release 1.3 inferred a night's files in a shell script of 961 lines, within a window of three days. A file that was six days late stayed unsorted with status 0. The log records the facts, but someone has to compare each listing with it, and most listings change nothing.

## Design

One pure function, `classify_files`, has the rules on content. The command calls it to plan, and the coordinator calls it again for the claim, against the log's head. A plan is appended only directly after the version that it was made from; otherwise the command plans again.

| Question | Options | Choice |
|---|---|---|
| Who reads a re-sent or touched file? | A job: each `chmod -R` would map a night and publish an empty `-late-N`, and a correction could not know its outputs before `begin`. | The command reads changed files, and new late ones until one needs a job. It reads nothing for a first output. |
| With which reader? | `digest_files` came first. It ignored trailers of compressed files and checksum files, so it recorded a contradicted file as verified. | The maps' `InputReader` and `RecordScanner` |
| When is a pending file read again? | Always; or rules for each reason | Its entry has its digest and a hash of all that decides the read. Each sync classifies the digest again. |
| How does a second claim know the dropped files? | Copy them from the first claim | The job keeps their digests, so every claim is a function of the job and the log. |
| Do late jobs obey `--max-bad-files` and `refuse`? | Yes, as in 1.3: one bad file held back all late files. | No. The partition is incomplete already, and the result no longer depends on which files arrive together. |
| Where are overlaps searched? | The newest 31 partitions | The 31 nearest, since a late file repeats its own neighbours. |
| Two series in one directory? | Refuse the second; share sources, which would leave it empty | Each output template is a series. |
| Which mounts? | For each partition | One list in the settings, checked by path. |

## Wrong guesses

Independent testers, which are models, found these after the first landing.

- Tonight's template was added to every earlier night, and sorted another series' files. A night now accepts another input only beside a recorded one, or if that has one of its files.
- "Late files keep their night's options" silently ignored a new `--header-bytes`, and published a header as a record. A command that names the night is now refused.
- An alias kept old content alive whether or not its file existed. After `gzip a.dat` or a moved input, a correction left both versions. Only a listed file counts now, except in another partition, which may be archived.
- Checksum files were part of the version's hash, so deleting one made every sorted file unknown.
- A source whose last alias is in another partition cannot be replaced by one transaction. It is retracted first, and its aliases are released, so that the file is simply new after a crash. The other order would need a record of the unfinished retraction. Between the two versions, readers are warned of the pending file.

## Cost

`bench/dataset_sync.py`, with clang `-O1`, on tmpfs, on 32 cores at a load average of 30 to 40 for the first row, and up to 90 for the others:

| Partitions × files | Idle sync, median (worst) | Peak RSS |
|---|---|---|
| 31 × 10,000 | 1.19 (1.21) s | 18 MiB |
| 310 × 10,000 | 12.9 (15.4) s | 18 MiB |
| 31 × 100,000 | 17.01 (32.16) s | 83 MiB |

The coordinator's memory for each file of a first output, against 950 bytes for a standalone job:

| Change | Bytes |
|---|---|
| First version | 2,662 |
| Move the digests into the rows, and skip a second comparison of the job's own files | 1,737, when a standalone job took 1,456 |
| The standalone job's reduction | 1,285 |
| Free the rows while the table is encoded | 1,220 |
| Sparse verdicts for changed files; no copy of an unchanged selection | No measurable gain |

Classifying in chunks would reach 1 KiB, but would read the 31 neighbours' tables once for each chunk.

A partition with a pending file that has a digest reads those tables at each sync, even after an acknowledgement. That was not measured.

## Exact rules of sync and the nightly command

As of release 2.0; from `docs/datasets.md`.

- `--verify-bytes SIZE`: How much of the earlier outputs to read, from a random position; default 256 MiB, or down to 16 MiB within an hour of the last version. The sizes of all their files are checked.

With `--watch 10s`, a sync starts every 10 s, or when the previous one has ended, and prints only what is new. No failure ends the command, except a refusal of its options or an absent input root at the start. A partition whose job fails is retried when its input changes, and else after delays that double up to 5 minutes. Earlier outputs are checked once an hour. SIGINT or SIGTERM ends the command with exit status 0; a cluster finishes the running job.

- `{partition}`: A name, or part of one, unless it is hidden, excluded or an unfinished upload

`--input` may repeat. An input without a placeholder belongs to the newest selected partition; there, a name that another partition has used is a new file. Two `--output` templates in one root are separate series, which share no files. A read of both is refused if they hold a file twice.

An absent or empty partition directory counts as archived. An absent directory above the first placeholder, or a lost mount, gives exit status 3.

- Input URLs, `--exclude`, `--include`, `--allow-overlap`, `--require-checksums`: The recorded ones and the command's. These are then recorded too; a new `--exclude` only if it skips a file or the partition is named.

A command that names a partition last, with another key, record size, header or trailer, is refused. The log has each URL of an `--input-list`, so prefer directories for thousands of files.

`--duplicate-files keep` sorts aliases, claimed and overlapping files. `--allow-overlap GLOB` sorts overlapping ones. A partition that has only aliases or excluded files gets an empty output.

- `unrepaired`: that file lacks the omitted one's first records or, if none was readable, is an alias: A file of that name has them, or a checksum file confirms it

Removing a file ends no entry but `late` and `unlisted`. `dataset acknowledge` ends any but `damaged`, and does not protect a changed file from `--changed-files replace`. `--exclude` ends those of the files that it matches. A pending file is read again only after it changes, or if it was unreadable.

- `expire --partition GLOB [--dry-run]`: Ends partitions for good. Their files stay known. One that was never sorted gives up its present files.
- The date, `YYYY-MM-DD`, becomes `{date}` in both URLs and in any further `--input` or `--input-list`. Directories such as `2027`, `2027-03`, `2027/03/01` or `year=2027/month=3` follow it, unless the recorded nights show that they are constant.
- The root is the nearest directory above the output that has a log, or else has no date.
- It covers all existing nights, and starts none after its own. It rebuilds its own night's deleted outputs. With `--prepare` it touches only that night.
- Patterns of `--exclude`, `--include` and `--allow-overlap` on the command line apply to its own night; those of the configuration file to all. Another night keeps copies only if it had `--duplicate-files keep` too.
- An existing night accepts another input directory beside a recorded one, after a declaration, or if that has one of its files.
- If either URL lacks the date, the command covers only that output, and skips no file that another has.
- It prints the status of the night's first job as JSON, with the files that the night lacks now, and with the JSON of `sync` in `dataset`. On a repeat, the counters and times are 0.
