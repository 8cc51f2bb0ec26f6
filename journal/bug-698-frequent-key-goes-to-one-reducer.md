# Bug 698: frequent key goes to one reducer

State: open

Class: hang

Cause: Indivisible ranges

Known issue: Under `--duplicate-records skip`, one key with millions of records goes to one reducer, which takes 45 times as long, or fails with `scratch_exhausted` despite `--run-storage`.

Found in release 2.0 by the model tester "datapath". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.
