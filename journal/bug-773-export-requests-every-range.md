# Bug 773: export requests every range

State: fixed

Found in release 2.0 by the model tester "scale".

## Symptom

400 ranges cost an export 1,200 HEADs, and a dry run 800 HEADs and 402 GETs. By calculation, each of a month's three listings took 64 minutes.

## Cause

The walk listed each output, and then pinned every range with a HEAD. A dataset's outputs were expanded again after its log was read, one after another. A dry run read one byte of each range, and a job that maps ranges read their seek tables.

## Fix

- A range that the store has listed with the manifest's size is pinned from that listing, like any input file. Only the others get a HEAD. Every read still names the pinned version, and is compared with the manifest's checksums.
- The walk's outputs are reused if their manifests are those of the log. The others are expanded concurrently.
- A recursive listing that meets an output of over half a page continues with one listing for each directory, concurrently.
- The manifest supplies a range's size and frame count, and a dry run reads the first range of each output on a store.

The numbers are in [the decision](dataset-requests.md).

## Cost

A range object with a policy of its own that denies reading is found by the job, and no longer by its submission or a dry run.

## Tests

- `tests/reproductions/scale/bug_773_export_requests_every_range.py`
- `tests/datasets/test_dataset_requests.py`
