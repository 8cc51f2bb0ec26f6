# Bug 535: vacuum deletes output outside the root

State: fixed

Class: loss

Found in release 2.0 by the model testers "guards" and "dataset-leads".

## Symptom

If a night is a symbolic link, by adoption or in a `cp -a` copy of the dataset, `vacuum` deletes the output outside the root with status 0.

## Cause

`delete_output` unlinked files through a symbolic link below the root.

## Fix

Vacuum follows no link below the root. It names the output and the link, exits with 1, and deletes the other outputs. Adoption still takes a link that leads out of the root; see [the decision](dataset-stale-outputs.md).

## Cost

The operator deletes outputs behind links, also those of a linked year.

## Tests

- `tests/reproductions/guards/bug_535_vacuum_deletes_output_outside_the_root.py`
- `test_vacuum_names_a_linked_output_and_deletes_the_others` in `tests/datasets/test_stale_outputs.py`
