# Bug 152: Python prints a session token that ends in CR, and raises unlisted exceptions

State: fixed

Found by the model tester "connectors" (find 16), on 2b3457f.

## Symptom

A token from a CRLF file appeared in an `OSError`. An empty `AWS_PROFILE`, or a credentials file with a byte order mark, raised botocore's own exceptions.

## Cause

botocore took the variables unstripped, the reader copied its messages, and the client was created outside the translation of errors.

## Fix

Credentials, region and profile are stripped, and empty ones are unset, as in the program. Every botocore error becomes `OSError`. Those about an invalid header or an unparsable file lose their text or cause, which can quote a secret. A byte order mark is still refused, by an error that names it.

A web identity token file with a final line feed was refused too, and is now stripped. `test_both_readers_prefer_a_role_to_static_keys` had hidden that: it found "FileNotFoundError" in a source line of the traceback. It now checks the last line.

## Cost

None.

## Tests

In `tests/integration/test_read_s3_settings.py`: `test_variables_may_be_empty_or_end_with_carriage_return` and `test_bad_setting_raises_os_error_without_the_secret`. On 1.2 they got the token or botocore's exceptions. The original script passes.
