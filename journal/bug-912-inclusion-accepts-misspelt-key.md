# Bug 912: inclusion accepts misspelt key

State: open

Class: wrong answer

Cause: Text keys

Known issue: If `--include` matches an input file for any reason, a misspelt key field is accepted, so the output is unsorted with status 0, and `--unique` leaves one record.

Found by a model tester of the fixes. Release 2.0 fails the job (T14), so it is a regression of the fix of bug 945.

## Cause

`check_text_input` (`src/scheduler/jobs/text_checks.cc`) takes any included file for a confirmation of the key. But that option also accepts a name, a directory or a mount point, and is then in the configuration of every job.

## Tests

- `tests/reproductions/late-fixes/bug_912_inclusion_accepts_misspelt_key.py`
