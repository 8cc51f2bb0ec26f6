# Bug 741: exports of moved dataset are refused together

State: open

Class: broken promise

Cause: Export and compaction

Known issue: Two distinct exports of a moved or deleted dataset are refused together without `--duplicate-files keep`.

It is what release 2.0 left of [bug 408](bug-408-export-of-a-moved-dataset.md), as a model tester's review of the journal found.
