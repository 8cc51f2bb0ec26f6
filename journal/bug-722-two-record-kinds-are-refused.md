# Bug 722: two record kinds are refused

State: open

Class: broken promise

Cause: Detection of the record size

Known issue: Nearly a fifth of the valid files that mix random records with nearly constant ones are refused for a false period.

It is what release 2.0 left of [bug 302](bug-302-two-record-kinds-are-refused.md), as a model tester's review of the journal found.
