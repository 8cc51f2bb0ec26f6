# Bug 148: the header prefix `~` becomes the home directory

State: fixed

Found by the model tester "connectors" (find 13).

## Symptom

Headers that start with `~` were published as records.

## Cause

Every string option expanded `~`.

## Fix

`--header-prefix` uses `add_literal_string`. The other string options are paths, or values in which `~` is invalid.

## Cost

None.

## Tests

In `tests/integration/test_input_patterns.py`: `test_header_prefix_is_not_a_path` got 51 records for 50 on 1.2. The original script passes.
