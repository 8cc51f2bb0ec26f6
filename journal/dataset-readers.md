# Readers and merges take one version of a dataset

## Problem

Readers of release 1.3 found a night's outputs by name, and decided from dates, clocks and exclusions whether one repaired another. During a correction, a read of the month returned three quarters of its records with status 0.

## Design

`dataset::OutputSelection` answers from one snapshot. `read`, `ranges`, `verify`, Python and the listing of a job all use it.

| Question | Choice, and why |
|---|---|
| Which dataset? | The nearest directory above the URL with entry 0. A manifest cannot say: adopted outputs name no dataset. It costs a standalone read one request for each path component. |
| That request is denied on S3 | It counts as no log, since a policy may cover only one standalone output. If the output, or a `-revision-N` beside it, names a dataset, the read fails instead. So does one of a superseded adopted output, which returned stale records with status 0 until the commit left the object `_superseded` in it. Any other error fails it. |
| A glob matches an expired partition | A warning, and a failure if nothing else matches. Silence would let a month's bill lack a day. A failure would break `'2027-*'` from the first expiry on. The root alone does not warn. |
| An earlier version of an expired partition | Readable until vacuum releases it, like a superseded one. |
| A shell expands `ROOT/*` | Superseded names stand for their successor, which is read once. |
| An output below the root that the log lacks | Left out of a root and a glob, with a warning. Its own name still reads it, because users keep months beside their nights. |
| Sources within one dataset | Not compared, unless adoption has found duplicates. The log has decided, also for kept copies. |
| The log has lost its newest entries | The listing of the root shows an output of an unknown transaction, and the read fails. Lost entries that published no output leave only their [receipts](bug-341-lost-entry-without-output.md). |
| A read fails during a vacuum | It reads the log again, and names the vacuum in place of the missing file. |

## A job's input

The first plan was to replace the URL in the client by the outputs of one version. It was not built, for three reasons. The client needs no access to the storage today. The job's identity would change with each late output, so that a repeated command is refused. And the coordinator needs a check anyway, for a directory above the root.

So every listing of the coordinator resolves the URL as typed (`dataset::resolve_job_input`). The seal's listing decides, and a correction before it is an ordinary change of input. The walk comes first, and only one that finds outputs or nothing asks for a log: other jobs send no further request. A wrong guess: the first version reported the ranges of a superseded output as `removed_sources`. They are now skipped names.

## Standalone outputs

Each manifest's lists are reported as they are. One rule remains: a late file is held if another output has its URL, size and version. A rule by URL alone was on the main branch briefly, and hid an omitted file whenever a depot reused its name.

The search for `OUTPUT-late-N` also remains, only for outputs outside a dataset. Without it, a night of release 1.3 that nobody has adopted would be read without its late files, and without a warning. That name still keeps a standalone late output from moving shards.

## Found by an independent review

A model reviewer found these, each with exit status 0:

- A merge of a root dropped a data file beside the outputs, since the log's selection replaced the walk. It is now refused. Sorting it was rejected: a root may also hold the partitions' input.
- A superseded output stays until its vacuum, so `verify` accepted a month that a correction had made stale, and a merge that was sealed before a withdrawal reported nothing. The first is now a problem, and the second gives `changed_files`.
- An adoption between two shards moved their boundaries if a late output had lost its night. A URL that was pinned without a version now keeps the rule of names.

A gateway's own 404 for the log still fails the read of a standalone output. An adopted output has the same manifest, and a gateway without a backend gives the same reply.

## Shards and warnings

As of release 2.0; from `docs/billing.md`.

Divide work by shard, not by file. A parcel can span range files, but a shard never divides a value of the first key field, even if both spaces and NUL bytes pad it. Shards 0 to N−1 hold each record exactly once. They have about equal sizes, but some may be empty next to a very large parcel. Only each partition's first output counts towards the sizes, so a late output moves no record to another shard.

- `may lack the records of late_files`: Files arrived during the job, or were copied. A merged read does not warn if another output holds exactly the listed version.
- `may be incomplete`: The input could not be listed at the commit, files were removed after they were read, or the search for late outputs failed.
