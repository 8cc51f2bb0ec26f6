# Bug 780: sync makes many serial round trips

State: fixed

Found in release 2.0 by the model tester "scale".

## Symptom

A second night through `dataset sync` made over 200 serial round trips to the store, and each earlier night added more.

## Cause

Each step of the coordinator read the dataset's log from its start, each read of the log's end took four trips, and the files of earlier nights were read one after another.

## Fix

The coordinator keeps a transaction's log between its steps, and independent requests are concurrent. A second night now takes 100 trips, and 108 after 31 nights, against 47 for `submit`. [The decision](dataset-requests.md) has each change with its gain, and what remains. [Another](overlapped-waits.md) has those of the job itself.

## Cost

Each read of the log's end on a store also lists the receipts, in the same trip.

## Tests

- `tests/reproductions/scale/bug_780_count_serial_round_trips.py`
- `tests/datasets/test_dataset_requests.py`
- `tests/integration/test_coordinator_requests.py`
