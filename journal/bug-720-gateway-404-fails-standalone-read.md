# Bug 720: gateway 404 fails standalone read

State: open

Class: broken promise

Cause: Refusal of valid input

Known issue: A gateway that answers 404 with its own page fails every read of a standalone output.

It is what release 2.0 left of [bug 113](bug-113-gateway-replies-misclassified.md), as a model tester's review of the journal found.
