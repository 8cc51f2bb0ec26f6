# A manual by task

## Problem

`docs/` grew from 13,100 words in 1.0 to 22,800 in 1.1. A model that read it could not predict
whether a file is accepted, and found no recipe for a month's merge or for mixed headers.

## Choices

| Text | Choice | Why |
|---|---|---|
| Recipes | One new page, `nightly.md` | They were spread over the installation page and the runbook. |
| Error codes | Only in the runbook | Two tables listed them, and only one had the actions. |
| The run format, 1,010 words | The headers in `src/run` | No user depends on it, and the structs stated most of it already. |
| Measurements, 4,400 words | 1,350 words, and `measurements-1.1.md` | Most tables compared 1.1 with 1.0. |
| Names of the fault tests | Kept | They cost two words a row, and a test now checks them. |

To lose no limit, a script listed each code span and each number with a unit that the old pages had
and the new ones lacked. Among them were four limits that still held: the 2 GiB zstd window, the
384 MiB of names, the size of a batch, and the rule for 64 workers. It cannot see a fact in plain words.

## What running the recipes corrected

- A late job by hand, with `--exclude-sorted` for one night, sorted a file that the nightly script had
  skipped as the previous night's. The month's merge then refused it. The recipe is now to repeat the
  nightly command.
- `--max-bad-files` does not cover an unfinished upload, which still stops a night.
- `sort` still needs `--restart` for a lower `--memory`, although a cluster plans again by itself.
- A zstd window may take half of `--memory`, not a third.

## A trial from the installed manual

A model that had read nothing else set up a night with preparations, repaired a truncated file, handled
a late and a re-sent file, read a parcel from the shell and from Python, and merged two nights (5bb761d).
All outputs were right. It did not try the timers.

| It stumbled on | Change |
|---|---|
| After a repair, the first output's warnings looked like a failure. A re-sent file ended with a refusal about `--exclude-sorted`. | The script's last message says that the input is complete. The earlier messages remain. |
| The list of jobs showed no problem for an omitted file. | It counts such files. |
| `pip` failed without PyPI; `verify` takes no glob; fixed loopback ports | A sentence each |
| The build called itself 1.1.0. | 1.2.0 |
| `--help` of the script had one line; `verify` said "not read". | Reworded |
| "map 42%" of a prepared job is the whole job's progress. | None |

## Release 2.0: 31,000 words again

Each fix had added its exception to a sentence. The goal was 18,000 words by `wc -w`. The result is
21,900, of which `performance.md` and `known-issues.md`, which were not rewritten, have 2,900.

| Text | Choice | Why |
|---|---|---|
| Tables of options | Names by topic, and only what `--help` lacks | Two descriptions of each option |
| Scheduler thresholds, protocol steps, and exact matching rules | The last sections of the entries that own them, marked "As of release 2.0" | A user acts on the error message, which names the remedy. |
| Tests of rare faults | Likewise | The page keeps the faults that an operator meets. |
| Earlier releases | Only "Upgrading" in `installation.md` | They were on nine pages. |
| Stored formats, over 3,000 words | Kept | Nothing else specifies them. |

The goal is missed because the rest is formats, limits, guarantees and remedies. Writing tables as
lists would have lowered the count, since `wc` counts each `|`, and changed nothing for a reader.

A script looked up each code span of the manual in the source. It found one message of the runbook
that the program no longer prints. The state's format version was given as 4, and is 5.

## The second cut, from 22,100 words

| Text | Choice | Why |
|---|---|---|
| The manifest's members | `manifest.schema.json`; the page keeps those that users read | Both described them. |
| Encodings that only rangesort reads: column frames, source columns, the text block index, the input list's samples, status events | Comments at the top of their source files | They change with that code. Block checksums stay, since an independent reader needs them. |
| The commit's transitions | `output_commit.cc` | Likewise |
| Lists of names, variables and exceptions | One sentence, and [manual-details.md](manual-details.md) | The error message or `--help` names the case. |
| The changelog's 20 upgrade steps | The common ones stay; the others are in "Upgrading" | The entry had 1,080 words. |

About 1,300 of the words that left `docs/*.md` were thus moved into the schema and the source, not saved.
