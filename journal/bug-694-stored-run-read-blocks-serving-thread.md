# Bug 694: stored run read blocks serving thread

State: open

Class: hang

Cause: Run storage

Known issue: A read of a stored run that misses the cache can block a serving thread for 30 s.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Tests

- `DISABLED_BlockedOpenOfARunDelaysNoOtherRequest` in `src/fetch/fetch_liveness_test.cc`, which `tests/known_bugs/test_known_storage.py` runs as an expected failure
