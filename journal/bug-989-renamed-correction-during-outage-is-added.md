# Bug 989: renamed correction during an outage is added

State: open

Class: wrong answer

Cause: Corrections

Known issue: If `a.dat` is replaced by `a-v2.dat` after a sync's plan and before its job's listing, as while the coordinator is down, the dataset holds both with status 0.

Found by a model tester of the fixes. Release 2.0 never detects a renamed correction, so this is a gap in the fix of bug 566.

## Cause

Only `PartitionPlanner::make_lookup_options` in `sync/partition_plan.cc` sets `listed_url_hashes`. `JobTransaction::select_files` gives the job each file that has arrived since the plan, and `ClaimBuilder::classify_read_files` in `dataset/claim_builder.cc` classifies it without `find_absent_sources`.

## Tests

- `tests/reproductions/dataset-leads/bug_989_renamed_correction_during_outage_is_added.py`
