# Bug 47: `read '[12]'` loses its brackets, and reads another output

State: fixed

Found by the model tester "clients" (find 8), on 2b3457f.

## Symptom

`read '[12]'` returned output `12`, not `1` and `2`, with exit 0.

## Cause

With `allow_extra_args`, CLI11 reads `[a,b]` as a list. `read` enabled it, because a positional otherwise takes only its minimum count of arguments.

## Fix

The positional's minimum count is its maximum, under the policy `TakeAll`, which checks no count. No option uses `allow_extra_args` any more.

## Cost

None.

## Tests

`test_glob_keeps_its_outer_brackets` in `tests/integration/test_read_globs.py`; on 1.2 it got the other output's records. The original script passes.
