# Bug 956: advised terminator does not sort late file

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 sorts and verifies these files, so it is a regression of the fix of bug 629, whose upgrade step names only `--record-terminator none`.

## Symptom

A dataset's late file that is refused for its `period_bytes` stays bad with the advised `--record-terminator none`, and `verify --input` lacks that option; `--include` works.

## Cause

`FramingChecker::check_structure` (`src/input/record_framing.cc`) gives the same advice to every caller. A late file gets the recorded framing of its partition's first output (D15, `src/sync/partition_request.cc`), so the command's option has no effect on it.

## Fix

Both refusals of `check_structure` advise only `--include`, which works for a first output, a late file and `verify`. The manual and the upgrade step name both options. A late file keeps the recorded framing, so that all outputs of a partition have one format.

## Cost

Such a late file, which release 2.0 sorted, needs `--include`.

## Tests

- `tests/reproductions/regressions/bug_956_advised_terminator_does_not_sort_late_file.py`
