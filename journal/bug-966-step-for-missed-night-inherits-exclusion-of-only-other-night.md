# Bug 966: step for missed night inherits exclusion of only other night

State: open

Class: wrong answer

Cause: Printed steps

Known issue: If a series has one other night, the printed step for a missed night inherits that night's own `--exclude`, and leaves out the file of that name with status 0.

A model reviewer listed it as the remainder of [bug 933](bug-933-missed-night-inherits-exclusion-of-another-night.md). No fix was attempted.

## What is left to try

Record whether a pattern came from the configuration or from the command line. Or inherit none, and refuse a missed night that has a file which such a pattern matches.

## Tests

The expected failure is in `tests/known_bugs/test_known_silent_omissions.py`.
