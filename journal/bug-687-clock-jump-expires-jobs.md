# Bug 687: clock jump expires jobs

State: open

Class: broken promise

Cause: Repeated work

Known issue: A coordinator that starts with its clock days ahead expires failed and prepared jobs, and their work is lost.

It is what release 2.0 left of [bug 94](bug-094-runs-expire-after-72-hours.md), as a model tester's review of the journal found.
