# Bug 536: vacuum follows link in leases

State: fixed

Class: loss

Found in release 2.0 by the model tester "guards".

## Symptom

`vacuum` follows a link in `_dataset/leases`, and deletes the files there whose names end with a number, with status 0.

## Cause

Leases were listed recursively, through links, and every name that ended with a number was one.

## Fix

Only the directory itself is listed, and a file is deleted only if its content is the checksum of its name.

## Cost

One read for each ended lease.

## Tests

- `tests/reproductions/guards/bug_536_vacuum_follows_link_in_leases.py`
- `test_vacuum_deletes_no_foreign_file_among_the_leases` in `tests/datasets/test_stale_outputs.py`
