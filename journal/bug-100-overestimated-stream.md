# Bug 100: an overestimated stream fails the plan

State: fixed

Found by the model tester "public" (find 3), on 2b3457f.

## Symptom

A zstd stream of 91 MB that started with 1.1 MB of blank records was estimated at 1.5 TB, and failed with `--memory 16MiB`.

## Cause

`measure_ratio` (`src/input/size_estimate.cc`) measures only the start of the file, and `create_plan` (`src/partition/planner.cc`) enforces its limits on that estimate.

## Fix

If no plan is possible for an estimated size, `plan_job` plans for at most 64 times the stored size of each estimated file. The seal completes the plan for the measured size, as it does after any estimate.

The estimate is better too. Of the sampled files whose first MiB compresses more than 64-fold, the largest gets further samples, up to 16, until two in a row compress less. The last one stands for the rest of the file, but the result is at most the first ratio. Without that limit, the model tester "scratch3" got 2.9 TB where 1.2 has 8.6 GB (find 4, on 6f75ccf).

At first every such file got further samples, and there was no second plan. Eight at once took 107 MB of the coordinator's memory. One at a time, 16 objects took 14 s instead of 2 s, and 492 s during an outage, as the model tester "core3" showed (find 3, on a08a8b1). A start of over 14 MiB of blank records still failed the plan.

Rejected: a constant limit on every estimate, which would underestimate files that are repetitive throughout.

## Cost

The coordinator reads one file of a listing again, and decodes up to 16 MiB of it. Input that really compresses more than 64-fold, and is too large for the workers' memory, now fails after its maps instead of before them. The size that `status` and `--dry-run` show for other files with a blank start is too high until they are mapped, as in 1.2.

## Tests

In `tests/integration/test_size_estimates.py`:

- `test_size_of_a_stream_that_starts_with_blank_records` had estimates of 167 and 18,500 times the size before.
- `test_stream_that_starts_with_20_mb_of_blank_records_is_planned` failed with `plan_impossible` without the second plan. `test_several_streams_that_start_with_blank_records_are_planned` covers files without further samples.
- `test_blank_records_after_the_first_sample_do_not_raise_the_estimate` had an estimate of 33 GB for 22 MB in 6f75ccf.

The scripts of "public" and "core3" pass, also that for concurrent submissions (find 6).
