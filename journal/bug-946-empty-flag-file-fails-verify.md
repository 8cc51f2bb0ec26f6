# Bug 946: empty flag file fails verify

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 exits with 0, so it is a regression of the fix of bug 815.

## Cause

`list_unsorted_urls` (`src/tools/unsorted_input.cc`) took every late URL of `input::find_input_changes` for unsorted records, also that of a file without bytes. A job accepts the same file if it exists at the listing.

## Fix

A file without bytes does not count.

## Cost

None.

## Tests

- `tests/reproductions/regressions/bug_946_empty_flag_file_fails_verify.py`
