# Bug 885: repeated withdrawal by glob takes correction

State: open

Class: wrong answer

Cause: Corrections

Known issue: If `dataset withdraw` of a glob or a directory is repeated without `--as-of` after a file's correction was sorted, it withdraws the correction too, and `read --strict` passes.

It is the remainder of [bug 839](bug-839-repeated-withdrawal-passes-strict-read.md), as a model reviewer found.

## Symptom

After the repeat, the dataset lacks the 500 corrected records, and the strict read exits with 0.

## Why it is open

The refusal of a second withdrawal applies only to a file's own URL. A glob or a directory names the present contents, so the repeat equals a deliberate withdrawal. No fix was attempted.

## Tests

The expected failure is `tests/reproductions/late-fixes/bug_885_repeated_withdrawal_by_glob_takes_correction.py`.
