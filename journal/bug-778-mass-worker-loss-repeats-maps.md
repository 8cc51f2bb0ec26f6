# Bug 778: mass worker loss repeats maps

State: open

Class: broken promise

Cause: Health rules for workers

Known issue: If half of 1,000 workers with `--run-storage` are lost in steps, most of the input is mapped again, healthy workers are avoided, uploads of runs stall the state log, and the job takes three times as long.

Found in release 2.0 by the model tester "cluster".
