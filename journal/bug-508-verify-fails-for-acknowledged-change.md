# Bug 508: verify fails for acknowledged change

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

After a `changed` file is acknowledged, `verify` fails the correct output and names no file.

## Cause

The verifier reread each source URL, and knew only of changes that a source table had recorded.

## Fix

`list_overwritten_urls` adds each source with an acknowledged entry and another version. It counts with its recorded totals, and a notice names it.

## Cost

One request for each such file.

## Tests

- `tests/reproductions/dataset-leads/bug_508_verify_fails_for_acknowledged_change.py`
