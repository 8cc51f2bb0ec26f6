# Bug 100: an overestimated stream fails the plan

State: partly fixed

Known issue: A compressed file that starts with more than 14 MiB of highly repetitive records can be estimated thousands of times too large, so small workers fail the job with `plan_impossible`. Raise `--memory`, or decompress that file.

Found by the model tester "public" (find 3), on 2b3457f.

## Symptom

A zstd stream of 91 MB that started with 1.1 MB of blank records was estimated at 1.5 TB, and failed with `--memory 16MiB`.

## Cause

`measure_ratio` (`src/input/size_estimate.cc`) measures only the start of the file, and `create_plan` (`src/partition/planner.cc`) enforces its limits on that estimate.

## Fix

While a sample of 1 MiB, or the one before it, compresses more than 64-fold, `measure_ratio` takes another, up to 16. The last one stands for the rest of the file. The result is at most the ratio of the first sample, which 1.2 used.

That limit repairs a regression that the model tester "scratch3" found in 6f75ccf (find 4). A stream had a first ratio just above 64, then 20 MB of blank records, then 90 MB of random ones. The 16th sample gave 2.9 TB (1.2: 8.6 GB), and no plan was possible.

Rejected: a constant limit on the ratio, which would underestimate files that are repetitive throughout. Not attempted: a plan that does not enforce its limits on an estimate.

Long samples of eight files at once took 107 MB of the coordinator's memory, which `test_files_with_long_zstd_windows_are_read_one_at_a_time` caught. They now run one at a time.

## Cost

The coordinator decodes up to 16 MiB instead of 1 MiB of each sampled file with such a ratio. Other files cost no more.

## Tests

`test_size_of_a_stream_that_starts_with_blank_records` in `tests/integration/test_size_estimates.py` had estimates of 167 and 18,500 times the size before. The original script passes. `test_stream_that_starts_with_20_mb_of_blank_records_is_planned` in `tests/known_bugs/test_known_capacity.py` is the expected failure.

`test_blank_records_after_the_first_sample_do_not_raise_the_estimate` in `tests/integration/test_size_estimates.py` had an estimate of 33 GB for 22 MB in 6f75ccf.
