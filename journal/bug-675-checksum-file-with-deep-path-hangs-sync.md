# Bug 675: checksum file with deep path hangs sync

State: fixed

Class: hang

Found in release 2.0 by the model tester "guards".

## Symptom

A checksum file with a path of 50,000 components kept a sync, and a core of the coordinator, busy for minutes.

## Cause

Each suffix of the path was resolved, with a copy of the URL for each component, and nothing checked the stop token.

## Fix

A path of over 4,096 bytes or 128 directories makes the checksum file invalid. Resolving is linear, and each entry checks the stop token.

## Cost

None for paths that a program can open.

## Tests

The script, and `test_checksum_file_with_an_impossible_path_is_invalid` in `tests/integration/test_input_checksums.py`.
