# Bug 70: --input-list with --exclude-sorted takes quadratic time

State: open

Known issue: `--input-list` with `--exclude-sorted` takes quadratic time (minutes for 10,000 files), and renaming the files of a prepared list blocks the coordinator. Name directories or globs with `--input` instead.

Found by the model tester "input" (find 6), on 2b3457f.

## Symptom

20,000 files took 395 s as a list, and 4 s as a directory. After 7,000 prepared files were renamed, the coordinator did not answer for 20 s.

## Cause

`is_selected` (`src/input/file_names.cc`) scans all input URLs. `src/input/sorted_exclusion.cc` calls it for each source that the listing lacks, and so does `add_removed_sources` (`src/scheduler/jobs/input_reconciliation.cc`), on the event loop.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_coordinator.py`: `test_input_list_with_exclude_sorted_costs_about_as_much_as_a_directory`. It compares CPU times. It does not cover the renamed files.
