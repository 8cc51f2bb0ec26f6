# Bug 971: archived alias is not reported after change of scope

State: open

Class: wrong answer

Cause: Detection of overlapping files

Known issue: After a switch to `--identity-scope partition`, a partition silently lacks the records of an earlier copy whose file has been archived.

A model reviewer listed it as the remainder of [bug 514](bug-514-partition-scope-never-sorts-earlier-aliases.md). No fix was attempted.

## What is left to try

Give such an alias an `orphaned` entry too, which only an acknowledgement or the file's return ends.

## Tests

- `test_archived_alias_is_reported_after_a_change_of_scope` in `tests/known_bugs/test_known_silent_omissions.py`
