# Bug 885: repeated withdrawal by glob takes correction

State: fixed

Class: wrong answer

Cause: Corrections

It is the remainder of [bug 839](bug-839-repeated-withdrawal-passes-strict-read.md), as a model reviewer found.

## Symptom

After the repeat, the dataset lacks the 500 corrected records, and the strict read exits with 0.

## Cause

The refusal of a second withdrawal applied only to a file's own URL.

## Fix

It applies to each file that the command matches.

## Cost

The first withdrawal of a directory is refused too if one of its files was withdrawn and corrected before. The refusal prints the `--as-of` that overrides it.

## Tests

- `tests/reproductions/late-fixes/bug_885_repeated_withdrawal_by_glob_takes_correction.py`
