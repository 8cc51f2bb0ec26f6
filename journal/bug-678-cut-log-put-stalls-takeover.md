# Bug 678: cut log PUT stalls takeover

State: open

Class: hang

Cause: Coordinator's state log

Known issue: On MinIO, a log PUT that is cut off or meets a lost host stalls the cluster or a takeover for 30 to 65 s, and clients with a shorter timeout give up.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it. It is what release 2.0 left of [bug 172](bug-172-incomplete-put-delays-takeover.md).
