# Bug 600: unreadable checksum file is ignored

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "storage".

## Symptom

Beside a glob or a named file, a `SHA256SUMS` that was a broken link or had a damaged inode was ignored, and a cut file was sorted.

## Cause

The search skipped every listed name whose attributes were not those of a regular file.

## Fix

Such a name refuses the input, as it does inside an input directory. `--exclude` skips it.

## Cost

None.

## Tests

The script with its variants, and `test_checksum_file_that_is_no_readable_file_is_refused` in `tests/integration/test_input_checksums.py`.
