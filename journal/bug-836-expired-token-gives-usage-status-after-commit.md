# Bug 836: expired token gives usage status after commit

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "clients".

## Cause

`src/input/input_selection.cc` turns the denied listing into `kInvalidArgument`, also after the job.

## Symptom

If an S3 token expires late in a sync, the night is committed, but the command exits with 2, as for refused options.

## Cause

The listing after the job turned a denied request into a refusal, like the one before it.

## Fix

Once a command has committed a job for the partition, such a failure is exit status 3, and says that the job is committed.

## Cost

None.

## Tests

- `tests/reproductions/clients/bug_836_expired_token_gives_usage_status_after_commit.py`
