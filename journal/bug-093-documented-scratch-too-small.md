# Bug 93: scratch of the documented size is not enough

State: partly fixed

Known issue: Scratch of 1.02 times the input can still end in `scratch_exhausted` if each worker has under 50 MB of input, or if the scratch is shared with another job's runs or shrinks after the plan. Provide room for one more run on each worker, which is at most 1.33 times the input in all.

Found by the model tester "datapath" (find 2), on 2b3457f.

## Symptom

With 1.03 times the input, the job failed with one or two maps left, and up to 12% of the scratch unused. With 1.3 times, it succeeded.

## Cause

A run cannot be divided among workers, and `choose_split_sizes` (`src/partition/planner.cc`) lets it take a quarter of the median worker's scratch. A split that fits nowhere is not planned again with smaller runs.

## Fix

Each worker can be left with less free scratch than one run. If the spare scratch, beyond 1.015 times the input, is less than one run for each worker, the plan takes runs of that share. They are not smaller than 256 KiB, or than a 256th of a worker's input. If the memory cannot merge that many, the plan keeps the larger runs.

Planning again after a shortage was not attempted: it would have to divide splits that are partly stored.

## Cost

Jobs whose scratch is between 1.015 and about 1.27 times their input have more runs, and so smaller slices, also if their records compress well.

## Tests

`test_scratch_of_the_documented_size_suffices_on_uneven_disks` in `tests/faults/test_remaining_workers.py` ended with `scratch_exhausted` before. The original script, with uneven files and disks at 1.03 times the input, passes. `test_scratch_of_the_documented_size_suffices_for_a_small_input` in `tests/known_bugs/test_known_capacity.py` is the expected failure.
