# Bug 535: vacuum deletes output outside the root

State: open

Class: loss

Cause: Deletion of a dataset's outputs

Known issue: If a night is a symbolic link, by adoption or in a `cp -a` copy of the dataset, `vacuum` deletes the output outside the root with status 0.

Found in release 2.0 by the model testers "guards" and "dataset-leads".

## Tests

- `tests/reproductions/guards/bug_535_vacuum_deletes_output_outside_the_root.py`
