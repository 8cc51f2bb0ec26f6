# Bug 772: sync samples previous night

State: fixed

Found in release 2.0 by the model tester "scale".

## Symptom

Between its maps and its reduces, each night sent a HEAD and a GET for every range of the previous night. On 128 VMs the workers idled for 29 s at 2,000 ranges; by calculation, 6.6 minutes at 22,000.

## Cause

The claim compares new files with the first records of the dataset's ranges. Those samples were taken by the first claim that needed them.

## Fix

Each reducer of a dataset's job digests the first 64 KiB that it writes, and returns that with its range file. The commit stores the table beside the log entry. A text sample now ends with a whole record.

For an output without a table (adopted, of release 2.0, or committed by a client after a crash), the command samples the ranges while its job maps, and pins them from one listing. The claim still does so itself if the table is missing or damaged, so no comparison is skipped.

## Cost

About 0.7 KB for each range in the state log. The table's format is unchanged.

## Tests

- `tests/reproductions/scale/bug_772_sync_samples_previous_night.py`
- `tests/datasets/test_dataset_requests.py`: the reducers' table equals, byte for byte, the one that a read of the ranges gives.
