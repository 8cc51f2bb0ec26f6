# Bug 584: delayed PUT replaces manifest or segment

State: open

Class: loss

Cause: Replaced conditional writes

Known issue: On a store that ignores `If-None-Match` at times, a delayed PUT replaces a manifest or the last state segment, and a confirmed job is lost silently.

It is what release 2.0 left of [bug 57](bug-057-store-ignores-condition.md), as a model tester's review of the journal found.
