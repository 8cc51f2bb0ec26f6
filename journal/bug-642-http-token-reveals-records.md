# Bug 642: HTTP token reveals records

State: open

Class: security

Cause: Records quoted in errors

Known issue: A malformed text record is quoted in `/api/status`, although the HTTP token is promised to reveal no records.

Found in release 2.0 by the model tester "guards".

## Tests

- `tests/reproductions/guards/bug_642_http_token_reveals_records.py`
