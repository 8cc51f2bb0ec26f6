# Bug 523: compressed correction becomes new partition

State: open

Class: wrong answer

Cause: Series and order of partitions

Known issue: With one file for each night, a correction that arrives as `NAME.gz` becomes another partition, and both contents stay with status 0.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_523_compressed_correction_becomes_new_partition.py`
