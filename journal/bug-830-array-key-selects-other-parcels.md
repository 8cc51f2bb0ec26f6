# Bug 830: array key selects other parcels

State: open

Class: wrong answer

Cause: Keys of a read

Known issue: A binary id from `read_arrays` loses its final NUL bytes, and as `key` it then also selects ids that end with spaces.

Found in release 2.0 by the model tester "clients".

## Cause

The default dtype is `S<length>` (`python/rangesort/layout.py`), so NumPy drops final NUL bytes, and every read passes `--pad-hex` (`python/rangesort/output.py`), so the shortened value also matches spaces. Each half is documented; the round trip is wrong. `layout.py` refuses the all-NUL id.

## Tests

- `tests/reproductions/clients/bug_830_array_key_selects_other_parcels.py`
