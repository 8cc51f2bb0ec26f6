# Bug 696: rebalancing many ranges does not end

State: open

Class: hang

Cause: Number of rounds

Known issue: Rebalancing 100,000 ranges on one worker of 16 MiB takes over 200 s.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
