# Bug 125: an output URL that ends with `//` puts the late output inside the first one

State: fixed

Found by the model tester "operations" (find 15), on 2b3457f.

## Symptom

The late output was `NIGHT/-late-1`, which the night's glob does not read. The command exited 0.

## Cause

The script removed one final slash before it appended `-late-N`.

## Fix

It removes every final `/` and `/.`, and refuses a URL whose last name is `.` or `..`.

## Cost

None.

## Tests

In `tests/integration/test_nightly_options.py`: `test_late_output_lies_beside_the_first_one` found no such output before the fix. The original script passes.
