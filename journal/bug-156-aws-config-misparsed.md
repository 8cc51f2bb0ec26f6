# Bug 156: the program misparses two forms of the AWS configuration

State: fixed

Found by the model tester "connectors" (find 19), on 2b3457f.

## Symptom

`credential_process = sh -c "true ; cat keys.json"` and `[profile 'night sort']` gave "no S3 credentials". The Python reader accepts both.

## Cause

`read_section` (`src/storage/aws_environment.cc`) cuts each value at what looks like a comment, and does not unquote a section's name.

## Fix

Quotes in a section's name are removed, and `credential_process` keeps its whole value, as in botocore. Other values still lose a trailing comment, which 1.2 accepted.

The first version lost a profile with an apostrophe in its name, as the model tester "limits2" showed. A section now matches with or without its quotes; the tester's script failed before and passes.

## Cost

A `; comment` after `credential_process` is now part of the command. A `# comment` still works, since a shell runs it.

## Tests

Both cases of `test_program_accepts_the_aws_configuration_that_botocore_accepts` were expected failures.
