# Bug 28: a pattern that matches above the input hides `removed_sources`

State: fixed

Found by the model tester "input" (find 5), on 2b3457f.

## Symptom

With `--input incoming/day --exclude incoming`, a deleted file was not reported.

## Cause

`is_selected` tested every directory up to `/`, and the listing none above the input URL.

## Fix

Both use `is_input_url_excluded` for an input URL and what is above it (bug 25).

## Cost

None.

## Tests

In `tests/integration/test_input_patterns.py`: `test_removed_source_is_listed_although_a_pattern_matches_above_the_input` got an empty list on 1.2. The original script, which also covers a prepared file, passes.
