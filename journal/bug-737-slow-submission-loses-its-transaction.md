# Bug 737: slow submission loses its transaction

State: open

Class: broken promise

Cause: Aborted dataset transactions

Known issue: A command whose submission takes over 5 s can lose its transaction to a concurrent one, and exits with 1.

It is what release 2.0 left of [bug 435](bug-435-concurrent-commands-abort-each-other.md), as a model tester's review of the journal found.

## Tests

- `test_slow_submission_keeps_its_transaction` in `tests/known_bugs/test_known_transactions.py`. It shows the abort, but not the exit status: there the other command finishes the first one's night.
