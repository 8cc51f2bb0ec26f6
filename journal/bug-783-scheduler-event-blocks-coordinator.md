# Bug 783: scheduler event blocks coordinator

State: open

Class: broken promise

Cause: Coordinator's event loop

Known issue: At 1.2 PB or a million files, one scheduler event blocks the coordinator for about 2 s.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

No fix has been tried since [the steps were divided](ten-times-the-cluster.md), which lists those that remain.
