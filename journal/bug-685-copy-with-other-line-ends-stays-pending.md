# Bug 685: copy with other line ends stays pending

State: open

Class: broken promise

Cause: Blocked partitions

Known issue: A text copy with other line ends stays pending whatever `--allow-overlap` says.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
