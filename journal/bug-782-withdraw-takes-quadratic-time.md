# Bug 782: withdraw takes quadratic time

State: open

Class: broken promise

Cause: Growth of a dataset's log

Known issue: One `withdraw` takes quadratic time in its files, 78 CPU s for 50,000.

Found in release 2.0 by the model tester "limits".
