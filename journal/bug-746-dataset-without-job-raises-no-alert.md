# Bug 746: dataset without job raises no alert

State: open

Class: broken promise

Cause: Alerts

Known issue: A coordinator that has never had a job for a dataset raises no alert for it, and a prepared night's row vanishes when the preparation expires.

It is what release 2.0 left of [bug 87](bug-087-missing-alerts.md), as a model tester's review of the journal found.
