# An input moves only by a declaration

## Problem

`dataset sync` inferred a move from one equal file in a new directory. Each repair of that inference brought new finds: bugs [260](bug-260-move-is-not-recognized.md) to [263](bug-263-withdrawal-of-a-former-url.md), of which 262 lost records. A copied input with a correction, and a second depot with one shared file, leave the same files. No evidence decides between them.

## Rule

Two directories of a partition are *separate*, or they may be copies of each other. Between possible copies, whatever has one right result proceeds: equal content is an alias, and a new name is sorted. What has two is pending as `ambiguous`:

- other content under a recorded relative path, or under that of an earlier input's new file;
- a changed file whose old content the other directory has or had.

The rule is part of the source lookup, so a job's claim applies it to the files that the command has not read.

| Question | Options | Choice |
|---|---|---|
| Is a move a standing rule or an event? | A rule in the settings needs canonical URLs in every index, and an order for chains and reversals. | An event. It writes an alias under the new URL for each recorded file, and marks the old row as moved. All other rules then apply unchanged. A late file in the former directory needs the declaration again, but only if it is corrected. |
| Does a command that names both directories declare them separate? | Yes: no second subcommand. But a careful migration names both, and its corrections would be added. | Only for partitions that start with both, and later ones. A template counts even if its directory is absent, since a depot may be late. |
| Is "separate" said of one directory or of a set? | One: its later move would then be silent. | A set |
| What does a former file hold? | Its content, as an alias does: bug 261 | Nothing. It is skipped while unchanged, and can still serve a rebuild. |
| Another compression extension? | A declaration | None: the name shows the relation. The old URL must be absent, and its row loses its version, since a reverted object has its old ETag again. |

## Recorded templates

Two cases still had status 0. A night that was delivered only below a template that the command no longer named was never sorted. And a migration that named both directories when a partition started made them separate, so a file that then moved and was rewritten was sorted beside its old content. The settings now record the templates of each command that reaches the newest partition, and which were first named together.

| Question | Options | Choice |
|---|---|---|
| Files below a former template | Sort them: a depot that has left for another dataset is then billed twice. | Pending as `unlisted`, until `--input` or `--forget-input` names it. Files are compared, not URLs, since a glob may have become its directory. A template that cannot be listed gives a notice, because a deleted bucket must stop no night. |
| A template that is added later | Separate, as before: a new depot needs no declaration, but a migration looks the same. | Possibly a copy. A new depot that reuses names needs `separate-inputs` once. |

Inputs without a placeholder and those of an `--input-list` are not recorded, since each night has others, and neither are more than 256 templates. For those, and for two directories that the dataset's first command names, a migration still equals two depots.

## Seeded sequences

`tests/chaos/test_moving_inputs.py` moves, copies, renames, duplicates, corrects, compresses, archives and withdraws the files of up to three depots. Its oracle knows files by depot, night and name. The old code failed all of its eight cases. Some hundred seeds of 20 rounds found these wrong guesses in the new code:

| Wrong guess | Rule now |
|---|---|
| A URL with a row needs no comparison by name. Its row was withdrawn, and the live content was under another extension. | Only a row with live records counts. |
| A file that equals one of several files with its name is that one. It was another depot's correction. | The equal file's directory must be one that the command no longer names, and the command must have the other contents too. |
| An equal file in another directory settles it, although the same directory had other content under another extension. | It does not. |

A model tester's 41 user scenarios found three more:

| Scenario | Rule now |
|---|---|
| After a declared move, a command that named both directories started a night, and made them separate for it. | The settings list the moves, which take precedence. |
| `gzip -k`, a sync, and a correction of one of the two kept both contents. | That is ambiguous while the other is listed and differs. |
| A symbolic link at the old path made each late file "named twice". | A recorded input that resolves to another input is not listed. |

Twice, the oracle was wrong: a depot had archived a file, and its undeclared former directory still listed it. That file keeps its content alive, as any listed copy does. The sequences now archive a depot's former directories too.

## Exact rules

As of release 2.0; from `docs/datasets.md`.

A partition's earlier input URLs are still listed. Other partitions' files below a template that the command no longer names are pending as `unlisted`. Unchanged files under new URLs are aliases. A file is pending as `ambiguous` if another directory has its relative path with other content, or its old content. Declare what happened; the warning has both commands:

After a move, the files recorded so far have their history under the new URL, and other content there is a change. Unchanged files at the old URL are ignored.

Equal names in separate inputs are different files. Inputs are also separate for a partition if one command named them when it, or an earlier partition, was first sorted, unless their move was declared before, or one is a template that was added later.
