# Bug 528: withdrawal lists the reused input of a later night

State: open

Class: loss

Cause: Assignment of files to partitions

Known issue: A withdrawal from an earlier night lists a later night's undated input, which gives false pending files, or with `--changed-files replace` swaps the earlier night's records for the later one's.

Found in release 2.0 by the model tester "datasets".

## Tests

- `tests/reproductions/datasets/bug_528_withdrawal_lists_the_reused_input_of_a_later_night.py`
