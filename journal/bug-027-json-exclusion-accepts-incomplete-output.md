# Bug 27: `--exclude '*.json'` turns off the refusal of an incomplete output

State: fixed

Found by the model tester "input" (find 18), on 2b3457f.

## Symptom

A merge published 3,005 of the 4,000 records of a night that lacked its manifest and a range.

## Cause

Any pattern that matched `_inputs.json` counted as the override.

## Fix

`is_input_list_excluded` requires that very name as the pattern's last component, for directories and for named ranges.

## Cost

None.

## Tests

In `tests/integration/test_input_patterns.py`: `test_only_the_name_of_the_input_list_accepts_an_output_without_manifest` got exit status 0 on 1.2. The original script passes.
