# Bug 144: `--exclude` with `..`, `//` or a scheme matches nothing

State: fixed

Found by the model tester "connectors" (find 4).

## Symptom

`--input ../scans --exclude ../scans/test` published the excluded records.

## Cause

Patterns lost only a leading `./` and final slashes, but were compared with normalized URLs.

## Fix

A pattern that is absolute, has a scheme or has `..` becomes an absolute URL (bug 25). Every pattern loses its empty and `.` components.

## Cost

None.

## Tests

In `tests/integration/test_input_patterns.py`: `test_exclude_takes_the_schemes_of_the_input` and `test_exclude_is_spelled_like_the_input` got the excluded records on 1.2. The original script passes.
