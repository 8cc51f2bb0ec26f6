# Bug 230: a correction across two partitions takes two versions

State: fixed

Reported by the model that wrote `dataset sync`, and judged by a model tester.

## Symptom

Night 1 sorted `a.dat`, and night 2 recorded a copy. `a.dat` is replaced by other content, and the old content stays for the copy. When the copy is replaced too, one version removes the old content from night 1, and a later one adds the new content to night 2.

## Cause

A transaction belongs to one partition.

## Why it stayed

Every read still returns one committed version, and each partition changes atomically. The copy is pending in between, so a read that includes night 2 warns, and `--strict` fails. The other order would have both contents, without a pending file to report. One version needs a commit of two outputs, which the commit protocol does not have. A retraction that is only a log entry would remove the need.

## Is it a wrong answer?

No, by a second model's judgement. No version has a record twice or one that no file had, the old records leave by the declared correction, and the lack of the new ones is reported like any pending file. Exit status 0 follows both versions. But the correction is not atomic, so the bug stays open.

No small rule closes it. A retraction in the log alone needs readers that can leave out one source's records, and outputs do not say which source a record has. Moving the old content to the copy's partition first is itself a change of two outputs.

## Fix

With the [source column](source-column.md), a claim may retract a source of any partition whose output has a column. The commit of night 2's output then also takes the old records out of night 1. While such a claim is open, night 1 cannot begin to rebuild that output, and the reverse, so the totals of neither can change before its commit.

An adopted output has no column, and neither has one written with `--corrections rebuild`. Its old bytes are gone, so it can only be rebuilt without them, which still takes a version of its own. The manual states that as a limit.

## Tests

`test_correction_of_a_last_copy_in_another_partition_takes_one_version` reads every version. `test_content_leaves_with_its_last_file_in_another_partition` covers the two versions of a rebuild.
