# Bug 639: remote path like a time becomes a directory

State: open

Class: wrong answer

Cause: Arguments and settings

Known issue: A remote path that looks like a time of day, such as `web-01:03`, is taken for a local directory.

It is what release 2.0 left of [bug 352](bug-352-remote-path-becomes-a-directory.md), as a model tester's review of the journal found.
