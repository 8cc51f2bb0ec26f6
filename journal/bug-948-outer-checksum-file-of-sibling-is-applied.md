# Bug 948: outer checksum file of sibling is applied

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 sorts all files, so it is a regression of the fix of bug 601. With `--max-bad-files` a valid file is omitted with status 0 and a warning; otherwise the job fails, or waits for files that only the other directory has.

## Symptom

A `SHA256SUMS` above the input that listed a sibling directory by absolute paths was applied to input files whose paths end alike.

## Cause

The removal of a producer's leading directories, which suits a checksum file inside a delivery, was also applied above the input.

## Fix

Above the input, an absolute path counts only as written. The error for a checksum file that may not be read now names the `--exclude` that skips it.

## Cost

A checksum file above the input with another host's absolute paths is not applied, as in release 2.0.

## Tests

The script, and `test_absolute_paths_above_the_input_count_only_as_written` and `test_forbidden_checksum_file_above_the_input_can_be_excluded_as_advised` in `tests/integration/test_input_checksums.py`.
