# Bug 988: paused night takes the files of the next night

State: open

Class: loss

Cause: Corrections

Known issue: A nightly command with an undated input that is still running once the next night has been sorted takes that night's late files, and with `--changed-files replace` retracts its own night's file of the same name.

Found by a model tester of the fixes. Release 2.0 has it too, so this is a remainder of bug 528.

## Cause

`TargetSelector::assign_shared_inputs` in `sync/partition_selection.cc` computes `foreign_input_urls`, and `check_undated_changes` runs, once when the command starts. `PartitionSync::take_step` plans again after each job with that target, although a later partition owns the input by then. docs/datasets.md promises that "an earlier partition gets none of its files".

## Tests

- `tests/reproductions/dataset-leads/bug_988_paused_night_takes_files_of_next_night.py`
