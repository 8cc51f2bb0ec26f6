# Bug 147: `--option=` takes the next argument

State: fixed

Found by the model tester "connectors" (find 9).

## Symptom

`--exclude="$UNSET" --dry-run` published an output.

## Cause

CLI11 reads `--name=` as `--name`.

## Fix

Before parsing, `--name=` becomes `--name ""`, so the checks for empty values see it.

## Cost

None.

## Tests

In `tests/integration/test_input_patterns.py`: `test_empty_value_does_not_take_the_next_argument` got exit status 0 on 1.2. The original script passes.
