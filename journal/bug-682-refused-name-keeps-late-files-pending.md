# Bug 682: refused name keeps late files pending

State: open

Class: hang

Cause: Blocked partitions

Known issue: One refused name, such as `a.dat.bak`, keeps all late files of its partition pending.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
