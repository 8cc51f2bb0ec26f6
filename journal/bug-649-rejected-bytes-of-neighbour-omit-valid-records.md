# Bug 649: rejected bytes of neighbour omit valid records

State: open

Class: broken promise

Cause: Limits on bad records

Known issue: A neighbour's rejected records use up a map's 4 MiB, so a file within all limits is omitted with a warning.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_649_rejected_bytes_of_neighbour_omit_valid_records.py`
