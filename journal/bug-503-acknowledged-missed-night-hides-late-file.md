# Bug 503: acknowledged missed night hides late file

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

After a missed night, an unlisted directory or an absent file is acknowledged, files that arrive there later are neither sorted nor reported, and the night is `complete`.

## Cause

An entry without a version matched any later content, so its acknowledgement never lapsed.

## Fix

Versions must be equal, and an entry without one has a hash of its listing.

## Cost

The optional member `listing_hash`. An acknowledgement of release 2.0 for a directory that still has files lapses once.

## Tests

- `tests/reproductions/dataset-leads/bug_503_acknowledged_missed_night_hides_late_file.py`
- `tests/reproductions/dataset-leads/bug_503_acknowledged_absent_file_hides_its_delivery.py`
- `tests/reproductions/dataset-leads/bug_503_acknowledged_night_hides_later_delivery.py`
