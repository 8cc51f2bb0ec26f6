# Bug 715: compressed JSON taken for description

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "public".

## Symptom

`a.json.gz` was refused as a description of other files, or omitted under `--max-bad-files`.

## Cause

The exemption for JSON Lines removed `.gz` instead of `.json.gz` before it tested the name.

## Fix

It removes both extensions.

## Cost

None.

## Tests

The script.
