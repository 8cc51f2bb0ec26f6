# Bug 594: undeclared restore publishes cancelled job

State: open

Class: wrong answer

Cause: Restored coordinator state

Known issue: A state that is restored without `--restored` publishes a job that was cancelled after the backup, although surviving workers could reveal the restore.

It is what release 2.0 left of [bug 134](bug-134-restored-state-revives-cancelled-job.md), as a model tester's review of the journal found.
