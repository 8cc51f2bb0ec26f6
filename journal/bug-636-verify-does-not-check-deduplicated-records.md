# Bug 636: verify does not check deduplicated records

State: open

Class: wrong answer

Cause: Verification

Known issue: `verify` does not check that the right records remain in a deduplicated output, and compares only the listed totals of an export or a compaction.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
