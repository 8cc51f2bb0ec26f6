# Bug 965: merge takes next delivery for a repair

State: open

Class: wrong answer

Cause: Truncated files

Known issue: A merge that names an output and, by itself, an unrelated later delivery at the URL of its omitted file no longer lists that file as omitted, and `--strict` passes.

A model reviewer listed it as the remainder of [bug 628](bug-628-merge-reports-repaired-file-as-omitted.md). No fix was attempted.

## What is left to try

Release 2.0 kept the warning, so the fix of bug 628 has caused this; the job prints a notice. A dataset confirms a repair by the readable records of the bad file. A manifest could keep the same evidence.

## Tests

The expected failure is in `tests/known_bugs/test_known_silent_omissions.py`.
