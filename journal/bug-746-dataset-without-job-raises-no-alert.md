# Bug 746: dataset without job raises no alert

State: open

Class: broken promise

Cause: Alerts

Known issue: A coordinator that has never had a job for a dataset raises no alert for it, and a prepared night's row vanishes when the preparation expires.

It is what release 2.0 left of [bug 87](bug-087-missing-alerts.md), as a model tester's review of the journal found.

Not attempted: a coordinator learns of a dataset only from a submission, so this needs a new request or option. The alert on `last_success_timestamp_seconds` covers a cluster that sorts nothing.

## Tests

- `test_dataset_whose_sync_needs_no_job_has_metrics` in `tests/known_bugs/test_known_monitoring.py`
