# Bug 612: change feed repeats unchanged records of large key

State: open

Class: wrong answer

Cause: Change feed

Known issue: If over 128 MiB of one key's records have changed, the feed also deletes and inserts unchanged records.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
