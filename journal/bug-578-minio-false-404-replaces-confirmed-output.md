# Bug 578: MinIO false 404 replaces confirmed output

State: open

Class: loss

Cause: False 404 replies of MinIO

Known issue: A distributed MinIO that `start_host.sh` did not start, and that lacks the settings of docs/storage.md, can omit confirmed objects from listings after two outages that together cover over half of an erasure set; commands then overwrite them silently.

Found in release 2.0 by the model tester "core-leads".

## What is fixed

`start_host.sh` sets a parity with which the store refuses writes before it can omit an object, and
refuses the host counts that have none. Clients detect a 404 for an object that is still listed. See
[minio-parity](minio-parity.md).

## What remains

In a store with MinIO's defaults, the listing and the 404 agree, and writes succeed. Every reply is that
of a store in which the command of the first outage never ran, and for which going on is right. A new
client has nothing else to ask. The other scripts below start such a store.

## Independent review

It holds for object requests. A client can also ask about the store's configuration, and need not detect the omission itself. Left to try: derive the write quorum from MinIO's `/minio/health/cluster` reply, and refuse a store whose quorum permits the omission. Whether that reply suffices was not tested.

## Tests

- `tests/reproductions/core-leads/bug_578_store_of_start_host_survives_two_outages.py`
- `test_host_count_without_a_safe_parity_is_refused`
- `tests/reproductions/core-leads/bug_578_minio_false_404_replaces_confirmed_output.py`
- `tests/reproductions/core-leads/bug_578_minio_false_404_vacuums_tagged_version.py`
- `tests/reproductions/core-leads/bug_578_minio_false_404_revives_cancelled_job.py`
