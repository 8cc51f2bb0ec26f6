# Bug 913: verify refuses touched skipped copy

State: open

Class: broken promise

Cause: Verification

Known issue: If a copy that `--duplicate-files skip` left out is touched or sent again unchanged, `verify` exits with 1 and advises sorting it, although the output has its records.

Found by a model tester of the fixes. Release 2.0 exits with 0, so it is a regression of the fix of bug 953.

## Cause

`list_unsorted_urls` (`src/tools/unsorted_input.cc`) reports a skipped copy whose version has changed, without reading it. A sorted file with a new version is read and accepted, and `verify --input` accepts the copy too.

## Tests

- `tests/reproductions/late-fixes/bug_913_verify_refuses_touched_skipped_copy.py`
