# Bug 603: checksum file adds unnamed file

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "input".

## Symptom

With `--input 'scans[1].dat'` and a `SHA256SUMS` that also listed `scans1.dat`, both files were sorted.

## Cause

The walk takes an existing name literally. The test for listed files that a cache hides took it for a pattern.

## Fix

The walk records the components that it took literally, and that test uses them.

## Cost

None.

## Tests

The script, and `test_checksum_file_adds_no_match_of_a_name_with_brackets` in `tests/integration/test_input_checksums.py`.
