# Bug 685: copy with other line ends stays pending

State: fixed

Class: broken promise

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Symptom

A text copy with other line ends stays pending whatever `--allow-overlap` says.

## Cause

A copy with other line ends is equal, but can be no alias, and `--allow-overlap` admitted no equal file.

## Fix

Its absolute URL in `--allow-overlap` admits it. A pattern still does not, because it may be meant for all files with a large header.

## Cost

None.

## Tests

- `test_text_copy_with_other_quotes_or_line_ends_waits_for_its_step` in `tests/datasets/test_dataset_verdicts.py`
