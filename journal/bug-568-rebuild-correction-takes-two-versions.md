# Bug 568: rebuild correction takes two versions

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "dataset-leads". It is what release 2.0 left of [bug 230](bug-230-correction-in-two-versions.md).

## Symptom

For adopted outputs and with `--corrections rebuild`, a correction across two partitions is not atomic, and some versions have neither content.

## Cause

A correction in one partition retracted a source of another, which a rebuild could not do in the same version.

## Fix

A correction now needs a source's sole holder, so none spans two partitions. The file is pending until the operator withdraws the old content.

## Cost

That withdrawal is a version of its own, which the operator requests.

## Tests

- `tests/reproductions/dataset-leads/bug_568_rebuild_correction_takes_two_versions.py`
