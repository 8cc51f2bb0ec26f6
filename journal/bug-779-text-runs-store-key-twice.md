# Bug 779: text runs store key twice

State: open

Class: broken promise

Cause: Scratch capacity

Known issue: Runs of text store the key twice under LZ4, and take 0.60 of the input where zstd would take 0.24 to 0.37.

Found in release 2.0 by the model tester "scale".
