# Bug 836: expired token gives usage status after commit

State: open

Class: broken promise

Cause: Messages

Known issue: If an S3 token expires late in a sync, the night is committed, but the command exits with 2, as for refused options.

Found in release 2.0 by the model tester "clients".

## Cause

`src/input/input_selection.cc` turns the denied listing into `kInvalidArgument`, also after the job.

## Tests

- `tests/reproductions/clients/bug_836_expired_token_gives_usage_status_after_commit.py`
