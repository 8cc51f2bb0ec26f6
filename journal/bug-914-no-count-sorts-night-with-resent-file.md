# Bug 914: no count sorts night with resent file

State: open

Class: broken promise

Cause: Printed steps

Known issue: If a night has had `--expect-records`, and one of its uncompressed files repeats or overlaps an earlier night's, no count sorts it: its printed steps alternate between two counts until that file is excluded.

Found by a model tester of the fixes. Release 2.0 refuses both counts too, but sorts the night once the option is left out. The fix of bug 557 records the count, and that of bug 981 removed `--allow-empty` as the way to end it.

## Cause

The listing compares the count with all files, and the job with those that its claim has kept. `add_missed_steps` (`src/dataset/pending_steps.cc`) advises the count of whichever check has failed last.

## Tests

- `tests/reproductions/late-fixes/bug_914_no_count_sorts_night_with_resent_file.py`
