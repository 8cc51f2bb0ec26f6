# Bug 156: the program misparses two forms of the AWS configuration

State: open

Known issue: The program finds no S3 credentials if `credential_process` has `;` or `#` after a space, or the profile's name is quoted. Put the command in a script, and use a profile name without spaces.

Found by the model tester "connectors" (find 19), on 2b3457f.

## Symptom

`credential_process = sh -c "true ; cat keys.json"` and `[profile 'night sort']` gave "no S3 credentials". The Python reader accepts both.

## Cause

`read_section` (`src/storage/aws_environment.cc`) cuts each value at what looks like a comment, and does not unquote a section's name.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_s3_clients.py`: `test_program_accepts_the_aws_configuration_that_botocore_accepts`. It covers the semicolon and the quoted name, not `#` or a tab.
