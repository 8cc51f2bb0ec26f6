# Bug 648: bad record limit covers joined lines

State: open

Class: broken promise

Cause: Limits on bad records

Known issue: `--max-bad-records 1` leaves out any number of valid lines between two stray quotes as one record, with status 0.

Found in release 2.0 by the model tester "public".

## Tests

- `tests/reproductions/public/bug_648_bad_record_limit_covers_joined_lines.py`
