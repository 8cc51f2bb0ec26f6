# Bug 93: scratch of the documented size is not enough

State: open

Known issue: With uneven files or small, uneven disks, scratch of 1.02 times the input can end in `scratch_exhausted`. Provide room for one more run on each worker, which is at most 1.33 times the input in all.

Found by the model tester "datapath" (find 2), on 2b3457f.

## Symptom

With 1.03 times the input, the job failed with one or two maps left, and up to 12% of the scratch unused. With 1.3 times, it succeeded.

## Cause

A run cannot be divided among workers, and `choose_split_sizes` (`src/partition/planner.cc`) lets it take a quarter of the median worker's scratch. A split that fits nowhere is not planned again with smaller runs.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_scratch_of_the_documented_size_suffices_on_uneven_disks`. It covers uneven disks, not uneven files.
