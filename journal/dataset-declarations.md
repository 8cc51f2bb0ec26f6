# Declarations precede work

## Problem

A night's options reached the log only with its `begin`, and `--expect-records` never did. The next night's command then sorted that night without them (bugs 557 and 559).

## Options

| Option | Result |
|---|---|
| Record them with each plan | The design's first form. It misses a night that the command never reaches, because an earlier night meets the outage first, and a night without files. |
| Also record the command's own partitions before any plan (chosen) | Covers both, for one more entry each night. A mistyped date leaves a `missed` night until it is expired. |

A preparation records nothing, since `--strict` would then fail all day for a night that is not due.

The design refused every command for a partition that drops a recorded exclusion. It is refused only if the pattern skips a listed file; otherwise the two commands have the same result.

A `dataset sync` without `--partition` may be the correction of a mistyped `--input`, or a scheduled command that knows nothing of an extra one. Replacing the inputs loses files in the second case, and inheriting them adds files in the first. So it is refused if the difference has a file.

## An unfinished correction

Any sync finished an open correction or withdrawal. It thereby applied later content of the file, and a correction that had just been cancelled. A transaction now has the approved content, which its job needs because it can outlive the command. That does not stop the repeat of a cancelled correction, so records leave only by a command's own declaration: another command waits for a running job, and otherwise aborts the transaction. The cost is the work of a failed correction, if a plain sync comes before its repeat.

## New members in a log of format 1

Release 2.0 ignores unknown members of entries, and would write a checkpoint without them. New checkpoints have another suffix, and one precedes the first new entry, so a reader knows which old ones are whole. Ignoring all old checkpoints was simpler, but each reader of an unchanged dataset would replay its whole log.

## Remaining

An exclusion for a partition that a `dataset sync` has not named is not recorded if the command is killed before it reaches that partition.

A command that cannot reach the cluster creates no dataset, since only the coordinator knows the root's mounts. It then records nothing, and the next command is the dataset's first.
