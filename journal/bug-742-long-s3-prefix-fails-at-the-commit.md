# Bug 742: long S3 prefix fails at the commit

State: open

Class: broken promise

Cause: Output paths

Known issue: An S3 output prefix of about 965 bytes is accepted, and fails with `KeyTooLongError` after all maps and reduces.

Found in release 2.0 by the model tester "specs".

## Tests

- `tests/reproductions/specs/bug_742_long_s3_prefix_fails_at_the_commit.py`
