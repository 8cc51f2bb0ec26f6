# Bug 544: export omits night without warning

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "clients".

## Symptom

`dataset export` leaves out a night that has no output without any warning, and `read --strict` accepts the export.

## Cause

The job got only the pinned URLs of existing outputs, which lead to no partition without one.

## Fix

The export prints the omissions of its selection and puts them into the request's `input_warnings`, from which the manifest inherits them.

## Cost

None.

## Tests

- `tests/reproductions/clients/bug_544_export_omits_night_without_warning.py`
- `test_every_consumer_learns_of_an_omitted_partition` in `tests/datasets/test_dataset_selection.py`
