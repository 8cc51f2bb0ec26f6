# Bug 953: verify ignores replaced skipped copy

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 has it too: it is a gap in the fix of bug 815.

## Symptom

`verify OUTPUT` exits with 0 and no warning if a file that `--duplicate-files skip` left out has
since been replaced by new records.

## Cause

`proto::find_late_urls` does report the new version as late. But `list_unsorted_urls` (`src/tools/unsorted_input.cc`) then drops every URL of `list_divided_urls`, in which `add_input_urls` has put the skipped copies of the output itself, whatever their present version. Only the sorted files are opened again.

## Fix

Only the other outputs of a divided input excuse a URL. The output's own files and copies are
compared by the search for late files.

## Cost

None.

## Tests

- `tests/reproductions/regressions/bug_953_verify_ignores_replaced_skipped_copy.py`
