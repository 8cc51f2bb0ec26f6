# What a pinned URL keeps of its selection

## Problem

Shards must read pinned URLs, and those named only outputs. A shard so passed `--strict` although a selected night had no output ([547](bug-547-pinned-urls-lose-warning-of-expired-changes.md)), and lost `since` ([548](bug-548-pinned-urls-drop-since.md)) and the tag of `shard_version`.

## Options

None was measured; the choice is about what each can express.

| Option | Problem |
|---|---|
| The glob in each URL, selected again by each shard | Arguments have two kinds of glob, and any number of them. An unlogged or unfinished output is in no version, so a later shard would not find it. |
| The names of all omitted partitions | A year's glob with 300 expired nights gives each of 1,000 URLs 3 KB, beyond the limit of a command line. |
| An extra URL for the selection | Programs take each URL for an output. |
| The count and the first omission | Chosen. It is bounded and covers standalone globs. The warning lacks the cause, which the listing has printed. |

A suffix appears only if it is needed, so a complete selection has the URLs of release 2.0. A subset of the URLs still warns of the whole selection's omissions.

An export does not use the suffix. Its URLs identify its job, which an unlogged output must not change, so its request has the warnings in a member that is no part of that identity.
