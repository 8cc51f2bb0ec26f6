# Bug 735: nightly refuses running job of 1.3

State: open

Class: broken promise

Cause: Adoption

Known issue: A nightly command that comes while a job of release 1.3 still runs exits with 2.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
