# Bug 989: renamed correction during an outage is added

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 never detects a renamed correction, so this is a gap in the fix of bug 566.

## Symptom

If `a.dat` is replaced by `a-v2.dat` between a sync's plan and its job's listing, the dataset holds both with status 0.

## Cause

The job sorted every new file that it listed, but only a plan knows which recorded files have left the input.

## Fix

A `late` entry has a hash of the version that the plan has seen. The claim of a later output adds only those versions (`list_unplanned_urls` in `dataset/claim_builder.cc`), and leaves any other `late` for the next plan. See [the decision](dataset-plans-and-jobs.md).

## Cost

A late file that arrives or changes between the plan and the seal is read twice, and needs another job. If the command has ended, it waits for the next sync.

## Tests

- `tests/reproductions/dataset-leads/bug_989_renamed_correction_during_outage_is_added.py`
- `test_late_output_adds_only_the_versions_that_its_plan_has_seen` in `tests/datasets/test_dataset_sync_faults.py`
