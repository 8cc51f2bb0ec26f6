# Bug 128: after a change of key, a late output gets the new key

State: fixed

Found by the model tester "operations" (find 3), on 2b3457f.

## Symptom

The glob of that night could no longer be read.

## Cause

As in bug 122.

## Fix

`--inherit-options` takes the record size, key, columns, stability, terminator and header from the night's output. A new `--header-prefix` still applies to a night without a header, since it affects only files that start with it, and lets the next night sort a file that was omitted for its header.

The model tester "window" (find 6) found that a new first output can have another key than late outputs that remain. A command now gives status 4 if its night's outputs cannot be read together.

## Cost

That of bug 122, and one empty read for a night with late outputs.

## Tests

In `tests/integration/test_nightly_options.py`: `test_late_output_has_the_key_and_header_of_its_night`. Before the fix, the read was refused. The original script passes.

`test_remaining_late_output_with_another_key_is_reported` got status 0 before that check.
