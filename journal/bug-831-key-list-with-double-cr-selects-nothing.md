# Bug 831: key list with double CR selects nothing

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "clients".

## Symptom

For fixed-width records, a `--key-list` with CR or CR CR LF line ends selects nothing, with status 0.

## Cause

One CR was removed, and any other became part of the key.

## Fix

Outside quotes, CR and LF both end a key, unless the key is a whole line. For fixed-width records, a key that starts with a quote, or has a tab at either end, is refused. Python refuses a file or a data frame as `key_list`.

## Cost

Such a key must be written in hex.

## Tests

- `tests/reproductions/clients/bug_831_key_list_with_double_cr_selects_nothing.py`
- `test_keys_that_an_export_has_decorated_are_refused` in `tests/integration/test_read_key_list.py`
