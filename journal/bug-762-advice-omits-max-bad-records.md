# Bug 762: advice omits max bad records

State: open

Class: broken promise

Cause: Messages

Known issue: The advice for one bad CSV record never mentions `--max-bad-records`.

Found in release 2.0 by the model tester "page".
