# Bug 913: verify refuses touched skipped copy

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 exits with 0, so it is a regression of the fix of bug 953.

## Symptom

If a copy that `--duplicate-files skip` left out is touched or sent again unchanged, `verify` exits with 1 and advises sorting it, although the output has its records.

## Cause

`list_unsorted_urls` (`src/tools/unsorted_input.cc`) reports a skipped copy whose version has changed, without reading it. A sorted file with a new version is read and accepted, and `verify --input` accepts the copy too.

## Fix

If a skipped copy has another version, `verify` goes on as with `--input`, which compares contents.

## Cost

That `verify` reads the output and the input a second time.

## Tests

- `tests/reproductions/late-fixes/bug_913_verify_refuses_touched_skipped_copy.py`
