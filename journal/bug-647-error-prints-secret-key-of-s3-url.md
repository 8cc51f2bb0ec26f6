# Bug 647: error prints secret key of S3 URL

State: fixed

Class: security

Found in release 2.0 by the model tester "guards".

## Symptom

The refusal of a URL such as `s3a://KEY:SECRET@BUCKET` prints the secret key.

## Cause

Each error about a URL quoted it whole.

## Fix

`make_url_error` replaces the user and the password, and names the variables for credentials.

## Cost

None.

## Tests

- `tests/reproductions/guards/bug_647_error_prints_secret_key_of_s3_url.py`
