# Bug 647: error prints secret key of S3 URL

State: open

Class: security

Cause: Unchecked text in paths and messages

Known issue: The refusal of a URL such as `s3a://KEY:SECRET@BUCKET` prints the secret key.

Found in release 2.0 by the model tester "guards".

## Tests

- `tests/reproductions/guards/bug_647_error_prints_secret_key_of_s3_url.py`
