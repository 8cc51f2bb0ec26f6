# Bug 100: an overestimated stream fails the plan

State: open

Known issue: A compressed file that starts with highly repetitive records can be estimated thousands of times too large, so small workers fail the job with `plan_impossible`. Raise `--memory`, or decompress that file.

Found by the model tester "public" (find 3), on 2b3457f.

## Symptom

A zstd stream of 91 MB that started with 1.1 MB of blank records was estimated at 1.5 TB, and failed with `--memory 16MiB`.

## Cause

`measure_ratio` (`src/input/size_estimate.cc`) measures only the start of the file, and `create_plan` (`src/partition/planner.cc`) enforces its limits on that estimate.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_stream_that_starts_with_blank_records_is_planned`. It covers zstd, not gzip.
