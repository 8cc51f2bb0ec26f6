# Bug 579: MinIO restart lets old leader overwrite log

State: fixed

Class: loss

Found in release 2.0 by the model tester "core-leads".

## Symptom

While three MinIO hosts are down one at a time, a replaced leader overwrites its successor's
segments, so an accepted job is lost and a cancelled one published.

## Cause

MinIO answers 404 for an object that is online on fewer than half of its set's drives. The check
before a conditional PUT trusted that answer, although a listing had the successor's segments.

## Fix

A leader whose last write began over 5 s ago first asks `Storage::check_not_hidden` about its next
segment. Two outages of the store take longer, so a leader that writes regularly sends no listing.
See [minio-parity](minio-parity.md).

## Cost

One listing after a pause or a slow write, on MinIO only.

## Tests

- `tests/reproductions/core-leads/bug_579_minio_restart_lets_old_leader_overwrite_log.py`
- `test_replaced_leader_overwrites_no_hidden_segment`
