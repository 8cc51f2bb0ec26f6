# Late files in the nightly script

## Problem

In a trial week on 1.1, four nights of seven needed a person. The script exited with status 4 for a late file, also after the late output existed, and a file that a depot sent again on the next day was sorted twice.

## Decisions

**Find outputs in storage, not in the coordinator's history.** The history can be lost. `rangesort ranges` probes `OUTPUT`, `OUTPUT-late-1` and so on. A glob would also match the output that is being written. Only the absence of a manifest counts as absence: any other error that did would sort files twice.

**Do not replay each round's command.** The first design resubmitted `OUTPUT`, `OUTPUT-late-1` and so on until one had no `late_files`. But a published job's command is refused once one of its files is deleted, and a renamed copy is late for ever. The script instead submits the next output with all others excluded, and takes the refusal of an empty job as "nothing is late". `--allow-empty` would leave one empty output for each retry.

**Revisit earlier nights.** A file that is repaired a day later is in yesterday's directory, which no command names again. So each night also checks the three before it.

**Exclude later nights too.** Excluding only earlier ones is wrong for a late file that reaches the directories of two days: today's job sorts it, and yesterday's late job would again.

**Derive other nights from the date, only if both URLs have it.** A cumulative input with a dated output would otherwise give only each day's increment. The same holds for dated full copies, which the script cannot recognize; they need `RANGESORT_NIGHTLY_WINDOW_DAYS=0`.

## Limits

The script matches several messages of the binary, which its tests pin. Commands that run at the same time are the subject of [bug 16](bug-016-concurrent-nights.md).
