# Bug 919: acknowledged mistyped date fails strict read

State: open

Class: broken promise

Cause: Pending files

Known issue: A mistyped future date that is acknowledged, as the manual advises, fails every `--strict` read of the dataset until that date has files.

Found by a model tester of the fixes. Release 2.0 records no such date, and the fixes of bugs 931 and 940 miss this case.

## Cause

`is_given_up` (`src/dataset/pending_report.cc`) holds for a last partition that has never had a file, so readers warn of it. The step in that warning, `--allow-empty`, makes every date before it `missed`.

## Tests

- `tests/reproductions/late-fixes/bug_919_acknowledged_mistyped_date_fails_strict_read.py`
