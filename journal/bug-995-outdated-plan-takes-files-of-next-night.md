# Bug 995: outdated plan takes the files of the next night

State: open

Class: wrong answer

Cause: Pending files

Known issue: A nightly command with an undated input that is paused between its plan and its job, until the next night is sorted, sorts the late files of that night into its own.

Found by a model tester of the fixes. Release 2.0 has it too. It is a remainder of bug 988.

## Cause

`PartitionSync::is_independent` in `sync/partition_sync.cc` lets a plan outlast the entries of other partitions, and `describe_dependencies` does not include the owners of its inputs. The job then lists the input that the later night owns.

## Tests

- `tests/reproductions/dataset-leads/bug_995_outdated_plan_takes_files_of_next_night.py`
