# Bug 93: scratch of the documented size is not enough

State: open

Known issue: With uneven files or small, uneven disks, scratch of 1.02 times the input can end in `scratch_exhausted`. Provide room for one more run on each worker, which is at most 1.33 times the input in all.

Found by the model tester "datapath" (find 2), on 2b3457f.

## Symptom

With 1.03 times the input, the job failed with one or two maps left, and up to 12% of the scratch unused. With 1.3 times, it succeeded.

## Cause

A run cannot be divided among workers, and `choose_split_sizes` (`src/partition/planner.cc`) lets it take a quarter of the median worker's scratch. A split that fits nowhere is not planned again with smaller runs.

## Fix

One attempt failed and was undone. If the spare scratch, beyond 1.015 times the input, was less than one run for each worker, the plan took runs of that share. The original script passed, but the model tester "scratch3" found two faults in 6f75ccf:

- A regression (find 5). Each pair of a map and a range takes 48 bytes of index, which the attempt ignored. With 8 equal workers, 200 MB, `--ranges 1000` and scratch of 1.04 times the input, 320 maps replaced 48. Their indexes took 15 MB instead of 2.3 MB, and the job ended in `scratch_exhausted`, where 1.2 succeeds.
- The bug remained after `--prepare` (find 3), since a kept plan got no limit on its runs.

Planning again after a shortage was not attempted: it would have to divide splits that are partly stored.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_scratch_of_the_documented_size_suffices_on_uneven_disks`. It covers uneven disks, not uneven files.

`test_scratch_of_the_documented_size_suffices_for_many_ranges` in `tests/faults/test_remaining_workers.py` ended with `scratch_exhausted` under the attempt.
