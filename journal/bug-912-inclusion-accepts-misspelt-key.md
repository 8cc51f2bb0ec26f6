# Bug 912: inclusion accepts misspelt key

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 fails the job (T14), so it is a regression of the fix of bug 945.

## Symptom

If `--include` matches an input file for any reason, a misspelt key field is accepted, so the output is unsorted with status 0, and `--unique` leaves one record.

## Cause

`check_text_input` (`src/scheduler/jobs/text_checks.cc`) takes any included file for a confirmation of the key. But that option also accepts a name, a directory or a mount point, and is then in the configuration of every job.

## Fix

`--include` confirms only what bug 945 needed: an empty field of `lines` counts as present in an included file. A field that no record has fails the job as in 2.0, and its error no longer advises `--include` for JSON Lines.

## Cost

None.

## Tests

- `tests/reproductions/late-fixes/bug_912_inclusion_accepts_misspelt_key.py`
