# Bug 839: repeated withdrawal passes strict read

State: open

Class: wrong answer

Cause: Corrections

Known issue: If the withdrawal of a `replace` step is repeated after a sync has sorted the correction, it withdraws the correction too. The step's next command fails with the remedy, but `read --strict` passes without the file until then.

It is the remainder of [bug 994](bug-994-repeated-step-withdraws-its-correction.md), as its fix records.

## What is left to try

Bind the printed withdrawal to the content or the version that it was printed for.

## Tests

- `tests/reproductions/late-fixes/bug_839_repeated_withdrawal_passes_strict_read.py`
