# Bug 99: sort with a lower --memory starts from zero

State: open

Known issue: An interrupted `sort` refuses a `--memory` that is too low for its plan, and `--restart` discards all finished work. Repeat it with the original `--memory`.

First recorded in [manual.md](manual.md), and listed as open by the model tester "known", on 2b3457f.

## Symptom

After 56 of 64 ranges, the repeat with 64 MiB instead of 256 MiB exited with status 2. With `--restart`, it wrote all 64 again.

## Cause

`check_worker_memory` (`src/cli/sort_command.cc`) refuses workers that are too small for the logged plan. No plan can be changed for less memory and keep its ranges.

## Fix

Not attempted yet. The limit was only documented.

## Tests

Expected failure in `tests/known_bugs/test_known_coordinator.py`: `test_sort_resumes_with_a_lower_memory_limit`. It requires success, but does not check that the ranges are kept.
