# Bug 768: AWS settings are not applied

State: open

Class: broken promise

Cause: Arguments and settings

Known issue: AWS retry, timeout and checksum settings only cause a warning, and are not applied.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
