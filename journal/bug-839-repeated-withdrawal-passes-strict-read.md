# Bug 839: repeated withdrawal passes strict read

State: fixed

Class: wrong answer

It is the remainder of [bug 994](bug-994-repeated-step-withdraws-its-correction.md), which a model tester of the fixes found.

## Symptom

If the withdrawal of a `replace` step is repeated after a sync has sorted the correction, it withdraws the correction too, and `read --strict` passes without the file.

## Cause

A URL names its last content, so the repeat equals a deliberate withdrawal of the correction.

## Fix

`withdraw` refuses a file's own URL if its previous content is withdrawn and its present content is not. The override, `--as-of VERSION`, names the content of that version. Each printed step has it, so its repeat changes nothing and succeeds.

## Cost

A deliberate second withdrawal at one URL needs the option, which the refusal prints. [Bug 885](bug-885-repeated-withdrawal-by-glob-takes-correction.md) extends this to directories and globs.

## Tests

- `tests/reproductions/late-fixes/bug_839_repeated_withdrawal_passes_strict_read.py`
- `test_step_fails_if_its_new_content_is_withdrawn_and_advice_adds_only_that` in `tests/datasets/test_dataset_corrections.py`
