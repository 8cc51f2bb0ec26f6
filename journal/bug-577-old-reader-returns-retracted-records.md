# Bug 577: old reader returns retracted records

State: open

Class: wrong answer

Cause: Earlier releases

Known issue: Release 1.3, given an output's name, returns retracted or superseded records with status 0, and so does a copy of an output that was made before its correction.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Attempts

A corrected or superseded output now has a marker, and this release refuses a copy that has it; see [the decision](dataset-stale-outputs.md). Release 1.3 reads only the manifest and the files that it lists, and none of those may change while a reader of an earlier version uses them. A manifest that 1.3 refuses would stop it for every new night, corrected or not.

## Independent review

A copy that was made before the correction has the bytes of a current output, so that part holds. The part about release 1.3 is a cost and no proof. Left to try: at a retraction, replace only that output's manifest by one with a version that 1.3 refuses. Current readers would have to accept both manifests for one output.

## Tests

- `tests/reproductions/known/bug_577_old_reader_returns_retracted_records.py`
