# Bug 556: abort deletes ranges of moved manifest

State: open

Class: loss

Cause: Aborted dataset transactions

Known issue: If a manifest is moved away between its publication and the transaction's abort, its range files are deleted.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
