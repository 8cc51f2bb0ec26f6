# Bug 939: empty night of undated input cannot be closed

State: open

Class: broken promise

Cause: Pending files

Known issue: If the nightly input has no date, a night without files cannot be closed once the next night has run: `--allow-empty` commits nothing, and `--strict` keeps failing.

Found by a model tester of the fixes. Release 2.0 records no such night, so the fixes of bugs 543 and 557 caused it.

## Cause

The input belongs to the later night, so `make_listing_request` removes it, and `PartitionPlanner::plan_first_output` in `sync/partition_plan.cc` returns for a request without inputs before it looks at `allow_empty`. The printed step for a wrong count does nothing either.

## Tests

- `tests/reproductions/dataset-leads/bug_939_empty_night_of_undated_input_cannot_be_closed.py`
