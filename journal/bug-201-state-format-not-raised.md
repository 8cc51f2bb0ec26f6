# Bug 201: release 1.2 opens a state that it cannot interpret

State: fixed

Found by the model tester "operator2", and again by "operator3", on builds after 2b3457f.

## Symptom

A coordinator of 1.2 opened and continued the state of a later build, although the manual says that an older release stops. The ten cases that operator3 tried gave correct outputs.

## Cause

The fixes added fields and record kinds, and kept format 3. Release 1.2 ignores them. Among them are the files that cleanup must retain, the identities of excluded outputs, and the rule that a sealed job keeps its ranges when its request changes.

## Fix

The state has format 4, so 1.2 stops with `state log has format_version=4`. Formats 1 to 3 need no new conversion. Manifests and input lists only gained optional members, and keep their versions.

## Cost

After the upgrade, going back needs a copy of the earlier state or an empty one.

## Tests

`test_opened_state_gets_a_version_that_earlier_releases_refuse` failed with version 3 in the header. `tests/formats/version-4*` are the samples.
