# Bug 93: scratch of the documented size is not enough

State: continued

What release 2.0 left of it is [bug 712](bug-712-documented-scratch-is-too-small.md).

In detail: with compressed input or after the loss of a worker, scratch of 1.02 times the input can end in `scratch_exhausted`, since those runs cannot be divided. So can a job whose prepared file was corrected under its name. Provide room for one more run on each disk, which is at most 1.33 times the input in all.

Found by the model tester "datapath" (find 2), on 2b3457f.

## Symptom

With 1.03 times the input, the job failed with one or two maps left, and up to 12% of the scratch unused. With 1.3 times, it succeeded.

## Cause

A run cannot be divided among workers, and `choose_split_sizes` (`src/partition/planner.cc`) lets it take a quarter of the median worker's scratch. A split that fits nowhere is not planned again with smaller runs.

## Fix

If a map has found no space on any worker, although all together have enough for the waiting maps, `MapStage::try_halve_splits` halves the raw splits that fit on none. That repeats down to a 32nd of a full run. The input's record in the log replaces them, so finished maps stay, and only the last few splits cost further indexes.

A split with an earlier result is not halved, since its ranges or its other copies would be lost. Nor is a stream: smaller runs would have other names than those that it has stored.

A first form compared the job's whole input with `sum_scratch_bytes`. Simulator seed 1462 showed that it divided splits while every disk was full. The simulator does not otherwise reach a division, and its check of I6 would reject one.

An earlier attempt was undone. If the spare scratch, beyond 1.015 times the input, was less than one run for each worker, the plan took runs of that share. The original script passed, but the model tester "scratch3" found two faults in 6f75ccf:

- A regression (find 5). Each pair of a map and a range takes 48 bytes of index, which the attempt ignored. With 8 equal workers, 200 MB, `--ranges 1000` and scratch of 1.04 times the input, 320 maps replaced 48. Their indexes took 15 MB instead of 2.3 MB, and the job ended in `scratch_exhausted`, where 1.2 succeeds.
- The bug remained after `--prepare` (find 3), since a kept plan got no limit on its runs.

The model tester "splits3" found two more remainders, which are not attempted and have no test. The obsolete runs of a file that was corrected under its name stay until its new maps succeed (find 3). And `sort` failed in 5 of 60 runs with 1.025 times the input, against 9 of 10 for 1.2, probably because the halving counts the partial runs of failed maps (find 4).

A job can still report a shortage that it outlasts, in about 1 of 15 runs under load, and `sort` fails at that point. In the one log that was traced, two maps had failed each other on a worker that seemed to have room for one, so nothing was halved. Correcting for stale heartbeats did not remove it (3 of 72 runs), and was undone. The test therefore requires every job to succeed, and one of at most four to report no shortage.

The model tester "core5" found that a worker reported only the sum of its disks, although a run must fit on one (find 4, on 46b7c4b). With 8 disks and 2.5 times the input, no run fitted. Workers now report `other_disks_fraction`, and the plan and the halving go by the disk with the most space. A job on several disks that each hold under four runs gets more maps.

### Maps that fail each other

That report could also last. The test ended in `scratch_exhausted` in 3 of 28 runs on a loaded machine. All three logs show a worker with 11 MB free that got two maps of 6.7 MB. Both filled the disk at the same rate, failed in the same millisecond, and were retried together until the timeout. The rule of one map at a time applied only to a worker without room for a single run.

A worker now gets a further map only if it has room for the runs of all its maps. It also sends a heartbeat before a failure for lack of space, so that the halving does not count the deleted partial run. The earlier attempt at that second change seemed useless because the first cause hid it. With both, 42 of 42 runs under the same load succeeded, and none reported a shortage. The two were not measured apart. `FullWorkerTest.RunsOnlyTheMapsThatFitTogether` failed before.

## Cost

Each round of halving follows at least three failed maps, logs the file list, and has the workers list their runs. The total of `maps` grows, and the event `maps_divided` is new.

## Tests

`test_scratch_of_the_documented_size_suffices_on_uneven_disks` in `tests/faults/test_scratch_recovery.py` lacked scratch before, with one file, with many, and with `--prepare`. It checks the stable order. `test_documented_scratch_suffices_on_several_disks_of_a_worker` in `tests/faults/test_scratch_mounts.py` failed before, for raw and compressed input. The original scripts pass. `test_scratch_of_the_documented_size_suffices_for_a_stream` in `tests/known_bugs/test_known_capacity.py` is the expected failure.

`test_scratch_of_the_documented_size_suffices_for_many_ranges` in `tests/faults/test_remaining_workers.py` ended with `scratch_exhausted` under the earlier attempt.
