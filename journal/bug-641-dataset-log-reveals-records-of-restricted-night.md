# Bug 641: dataset log reveals records of restricted night

State: fixed

Class: security

Found in release 2.0 by the model tester "guards".

## Symptom

A malformed record of a restricted night is quoted in the dataset's log, where every user can read
it, even after `expire` and `vacuum`.

## Cause

The decoders quote the record in their message, and every consumer of a message took it as it was.

## Fix

`quote_content` writes content in one form, and `redact_content` removes it at the four places where
a message gets other readers: process logs, HTTP replies, manifests and the dataset's log. Clients,
which have the cluster's secret, still show it. Removing it at the source was rejected: a client
would have to decode a compressed file up to the line to show the value, as the manual promises.

## Cost

Those four name the file, the line and the column, but not the value. A quote in a value is now
written as `\"`. Entries that release 2.0 has written keep their content, since the log cannot be
edited.

## Tests

- `tests/reproductions/guards/bug_641_dataset_log_reveals_records_of_restricted_night.py`
- `test_malformed_record_is_in_no_shared_file_and_no_http_reply`
- `RecordContentTest`
