# Bug 946: empty flag file fails verify

State: open

Class: broken promise

Cause: Verification

Known issue: `verify OUTPUT` exits with 1 if an empty file, such as `NAME.done`, was created in the input after the sort.

Found by a model tester of the fixes. Release 2.0 exits with 0, so it is a regression of the fix of bug 815.

## Cause

`list_unsorted_urls` (`src/tools/unsorted_input.cc`) takes every late URL of `input::find_input_changes` for unsorted records, also that of a file without bytes. A job accepts the same file if it exists at the listing.

## Tests

- `tests/reproductions/regressions/bug_946_empty_flag_file_fails_verify.py`
