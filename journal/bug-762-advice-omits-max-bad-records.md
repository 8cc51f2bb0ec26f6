# Bug 762: advice omits max bad records

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "page".

## Symptom

The advice for one bad CSV record never mentions `--max-bad-records`.

## Cause

The advice for bad files was the same for every format.

## Fix

Outside a dataset, it also names `--max-bad-records` if the defect of a file is in a record.

## Cost

None.

## Tests

- `test_advice_for_one_bad_record_names_its_limit` in `tests/known_bugs/test_known_text.py`
