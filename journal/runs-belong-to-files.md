# Runs belong to files

## Problem

Release 1.1 addressed records by their index in the concatenated input, and named a run by a hash of
the whole plan. Three things followed.

- Every size had to be known before the first map, so gzip files were decompressed once only to be
  measured, and then by up to four maps each. 500 GB as gzip took 149 s, against 119 s raw.
- One changed file changed the plan hash. In 463 of 467 jobs that failed on their input, the
  repeated command ran every map again.
- Input could change under a job in three ways (re-pinning, remeasuring, discarding the plan), each
  with its own log flags. The check against a mix of two input states sat in the commit, and passed
  when its listing failed.

## Design

| Thing | Identity | Depends on |
|---|---|---|
| Run set | Output URL, record format, previous job | Nothing in the input |
| Split | Run set, URLs, offset, size, records per run | No version, and no other file |
| Result of a split | Split id and a hash of the pinned versions | |
| Run | Split id, index in the split, ordered checksum of its records | Content, not versions |
| Seal | The run names in input order, and the output's compression | |
| Range | Seal hash and its bounds | |

A job's input changes through one log record, `InputChange`. It holds the new file list and the
splits whose files kept their names, sizes and adjacency. The execution is then destroyed and built
again from the record, as after a takeover.

## Choices, and what they replaced

**Runs are named by content, not by version.** The first design named a run by its extents and
pinned versions. It needed a digest task to carry runs over to a re-sent file, a rule to replace
provisional runs that differ, and re-pinning for reruns after the seal. With names from content, all
three are the ordinary map: it gets the names that are already stored, digests each run, and writes
those with other names. After the seal a rerun ignores versions altogether, since the name tells
whether it read the sealed records. So a raw file that has only been appended to still reproduces
its runs. The cost: a run that spans several memory loads is sorted before its name is known.

**A changed version of equal size keeps its split.** Dropping it would be simpler, but `chmod -R`,
the usual repair of unreadable input, changes the version of every file, and the job would write
all runs again.

**The execution restarts at each change.** Appending tasks to a running `TaskSet` was the
alternative. Changes happen when no map is running, or at a submission, so a restart aborts nearly
nothing, and costs one inventory from each worker. It also means that a takeover and an input change
share one code path, which the simulator then covers twice as often.

**Failed maps wait for the end of the round.** Reconciling at each bad file would rewrite the file
list once for each. Instead a map whose files are bad or changed is parked, the others finish, and
one listing decides about all: a file that the listing shows changed is followed, and only one that
it shows unchanged is called bad. That also tells a renamed file from an unreadable one.

**A job that fails on bad files drops nothing.** Dropping is needed only to publish without them. A
mount that is unreadable for an hour then costs no run.

**Ranges outlive an unsealing.** They are valid for a seal hash. If the job is sealed with the same
hash again, as after identical files were sent again, it keeps its accepted ranges.

**No probing task.** Whether a zstd file is seekable decides whether it can be divided. A map that
reports "divide me" was the first plan; it needed splits to change while maps run. Instead the
listing reads the seek tables of the files that hold more than 1/4000 of the input, since no smaller
file can delay the phase. A part is an interval of records, and the last one runs to the end of the
file, so parts stay correct whatever was estimated.

**Streams are not divided.** Four maps that each skip to their quarter finish one large zstd frame
sooner, but read it 2.5 times.

**A file that vanishes before it was read fails the job**, resumably, unless the listing has it
under another name. Continuing would equal a new job on the final input, but nobody would learn that
a listed file's records are missing. A file that vanishes after its map is a removed source.

**Content that changes under one version** (a writer with `mmap`) shows as two results with one
version hash. Dropping the file's splits was wrong: their last runs carry the old results, which the
next inventory would adopt again. A counter in the split is therefore part of the version hash.

**A lost range withdraws a decided commit**, on POSIX, after the directories of earlier publishers
have been removed: none of them can link the lost file again. On S3 a delayed request cannot be
ruled out, so `cancel` stays refused there, but the job may be unsealed and published with its new
input. A stale manifest would list a missing file either way.

**Old logs are replayed by their old rules**, and the first new leader logs one converted record for
each job. Converting at each replay would have made the conversion part of the format.

## Rules for a changed input

As of release 2.0; from `docs/architecture.md`.

- A split with other versions is read again. Only runs with new names are stored.
- A stream's runs are provisional until a map has verified its trailer.
- After the seal, a rerun must reproduce its runs' names. Otherwise the job is unsealed.
- A job that is sealed again with the same run names keeps its ranges.
