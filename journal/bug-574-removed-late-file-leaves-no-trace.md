# Bug 574: removed late file leaves no trace

State: open

Class: wrong answer

Cause: End of a pending entry

Known issue: Removing a `late` or `unlisted` file before it is sorted ends its pending entry without a trace.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
