# Bug 802: after a downgrade, a repeated command deletes source columns on S3

State: fixed

Class: loss

Found in release 2.0 by the model tester of the operator's tools.

[Bug 969](bug-969-downgrade-deletes-source-columns-of-release-2.0.md) has the remainder.

## Symptom

Releases 1.0 to 1.3 reported a night's output as unchanged, and deleted its `*.sources` objects. A night
with a withdrawal could not be read again.

## Cause

The manifest kept version 1 or 2, so an older release accepted it. Its cleanup then deleted each object
of the staging directory that it did not know.

## Fix

An output with a source column on S3 has manifest version 3, which those releases refuse. Manifests that
2.0 has written cannot change. For them, the Deny policy of the downgrade procedure now covers the columns
and all four releases; without it they remain exposed, as in bug 784.

## Cost

Releases before 2.0 cannot read such nights, whose retracted records they would have returned anyway.

## Tests

- `test_repeated_command_of_an_older_release_keeps_the_source_columns`
- `test_policy_of_the_manual_protects_source_columns`
