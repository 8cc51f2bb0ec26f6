# Bug 841: probe deletion denies staging marker

State: fixed

Found by a test of the dataset's requests, in one of about 100 runs. No release has it.

## Symptom

A coordinator's first job on MinIO failed with `output_unwritable`: the PUT of `.unfinished` got 403 AccessDenied.

## Cause

The probe of the store deleted its object while the marker was created in the same directory. MinIO removes a directory with its last object. That this race gives the 403 is inferred from the failed request, and was not reproduced on demand.

## Fix

The marker is created first.

## Cost

One round trip in a coordinator's first job for a bucket.

## Tests

- `tests/faults/test_probe_order.py`
