# Bug 680: damaged source table stops syncs

State: open

Class: hang

Cause: Blocked partitions

Known issue: A damaged source table or log entry stops every sync that compares with it until it is restored from a backup.

It is what release 2.0 left of [bug 129](bug-129-damaged-metadata-blocks-nights.md), as a model tester's review of the journal found.
