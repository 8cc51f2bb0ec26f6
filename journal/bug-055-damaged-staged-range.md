# Bug 55: a range that is damaged in storage before the commit is published

State: open

Known issue: If storage damages a finished range before the commit and keeps its size and version, the job still succeeds; readers then fail on that range. Run `rangesort verify` before you delete the input, and sort into a new output if it fails.

Known from the journal (K11), and reproduced by the model tester "known", on 2b3457f.

## Symptom

One bit of an accepted range was flipped on MinIO's drive while the last range was held. `submit` exited 0, and `read` failed on that range.

If the damaged range is the first one, the commit's own read of that range fails, and the job stays in its commit. That was observed for two minutes.

## Cause

A reducer checks the records that it writes. The commit compares only the size and the version of each staged file (`is_intact` in `src/coordinator/output_operation.cc`).

## Fix

Not attempted. The remedy is to read the staged ranges back with scan tasks before the commit decision, and to revoke the damaged ones. That reads the whole output once more, and adds a stage that every fault test passes through, so it needs its own measurements and fault tests. It cannot cover damage after that read.

## Tests

Expected failure in `tests/known_bugs/test_known_damaged_range.py`: `test_range_that_is_damaged_before_the_commit_is_not_published`.
