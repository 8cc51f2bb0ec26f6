# Bug 988: paused night takes the files of the next night

State: fixed

Class: loss

Found by a model tester of the fixes. Release 2.0 has it too, so this is a remainder of bug 528.

## Symptom

A nightly command with an undated input that is still running once the next night has been sorted takes that night's late files, and with `--changed-files replace` retracts its own night's file of the same name.

## Cause

`TargetSelector::assign_shared_inputs` in `sync/partition_selection.cc` computes `foreign_input_urls`, and `check_undated_changes` runs, once when the command starts. `PartitionSync::take_step` plans again after each job with that target, although a later partition owns the input by then. docs/datasets.md promises that "an earlier partition gets none of its files".

## Fix

Each plan for a partition that has an output takes the owners of its inputs from the current log (`make_current_target`), unless a template has given it the input. Another partition's entry voids a planned correction, so that is planned again too. Bug 995 is the remainder.

## Cost

One pass over the partitions' inputs for each plan of a partition with an undated input.

## Tests

- `tests/reproductions/dataset-leads/bug_988_paused_night_takes_files_of_next_night.py`
