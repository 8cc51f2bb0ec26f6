# Bug 781: checkpoints take quadratic space

State: open

Class: broken promise

Cause: Growth of a dataset's log

Known issue: A dataset's checkpoints are never deleted and take quadratic space, 33 MB after 2,100 outputs.

Found in release 2.0 by the model testers "limits" and "design".
