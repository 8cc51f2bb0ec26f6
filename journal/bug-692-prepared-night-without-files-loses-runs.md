# Bug 692: prepared night without files loses runs

State: open

Class: broken promise

Cause: Repeated work

Known issue: A prepared night whose files are all missing loses its runs, and an interrupted job of 1.x maps its input again after the upgrade.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
