# Bug 640: old leader writes manifest into deleted output

State: open

Class: wrong answer

Cause: Earlier releases

Known issue: A paused leader of release 1.2, or its delayed request, can still write a manifest into a deleted S3 output.

It is what release 2.0 left of [bug 39](bug-039-stale-manifest-revives-deleted-output.md), as a model tester's review of the journal found.
