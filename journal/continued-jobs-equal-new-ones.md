# A continued job equals a new one, whatever the plan

## Problem

Model testers found 25 bugs in release 2.0 in which the history of a job, or its plan, decided its output. "This result is still valid" had several definitions, a job's own listing checked less than a submission, and a limit on bad records was applied in two places with different effects.

## Decisions

**One table.** `job_identity.cc` now also gives the request tag, the identity of runs, and the comparison with a finished job. `tests/faults/test_continued_jobs.py` reads the table and fails for a field without a case. On its first run it found one more difference: a finished empty job was reported to a command without `--allow-empty`.

The design review proposed a hash of the options in each bad-file verdict. It was not needed: a changed option of the kind `kListing` discards all verdicts, and the runs of the good files stay. A hash would only save reading the bad files again.

A dataset's `hash_read_conditions` and the comparison of an export are still separate. They judge entries of a dataset's log, whose hashes must not change.

**One listing.** A submission and a running job call `inspect_job_input`, which infers the format anew each time. A listing that a new job would refuse can leave files late, but never adds one to a job.

**Which file gives the columns.** Options:

| Rule | Result |
|---|---|
| The first file, as in 2.0 | One odd file whose name sorts first is published alone: 100 of 240,100 records. |
| The job keeps its columns | A continued job differs from a new one, and an odd file that arrives first makes the whole day bad. |
| Most bytes | One large export of another table displaces all ordinary files. |
| The first file, unless others have more files and more bytes | Chosen. A new and a continued job agree, and with one or two files nothing changes. |

Where the first file still wins against a job's unchanged files, the command is refused instead of discarding the job's work.

**The size limit of rejected records.** They travel in a map's result, which has 4 MiB for them. Options:

| Rule | Result |
|---|---|
| 4 MiB in each map, as in 2.0 | Neighbours and part sizes decide which file is omitted. |
| Only the job's 64 MiB | A worker of 16 MiB would hold 64 MiB for each thread. |
| Divide a map until it fits | Impossible for gzip, so raw and gzip input still differ. |
| 4 MiB in each file, and halve a map whose files exceed it together | Chosen. |

The cost is that a large raw file, which could have more in 2.0, is now bad above about 20,000 short bad records.

**An added `--exclude` on a running job.** Giving the job that exclusion would hide the file from the first command. Refusing would refuse the ordinary repeat after a stray file has arrived. So the command attaches, and repeats its submission after the success.

## What still differs from a new job

Each of these is in the job's report.

- Files that arrive after the listing are late, unless the job must list again.
- A running job does not retry a file that its submission left out, and a finished one retries none.
- A continued job lists the files that it had read and that were deleted.
