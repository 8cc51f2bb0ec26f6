# Bug 700: ranges exceed balance bound

State: open

Class: broken promise

Cause: Indivisible ranges

Known issue: Ranges exceed the promised 1.1 times the mean for keys that agree in 1 KiB, with deduplication, for text files and after retractions.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
