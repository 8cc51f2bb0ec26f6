# Bug 831: key list with double CR selects nothing

State: open

Class: wrong answer

Cause: Keys of a read

Known issue: For fixed-width records, a `--key-list` with CR or CR CR LF line ends selects nothing, with status 0.

Found in release 2.0 by the model tester "clients".

## Cause

`src/output/key_list.cc` removes one CR, and the other becomes part of the key. A final tab, or the quotes of a CSV export (`"P001"`), which text formats accept, give the same empty result.

## Tests

- `tests/reproductions/clients/bug_831_key_list_with_double_cr_selects_nothing.py`
