# Bug 506: advice for cut copy loses or doubles records

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "user".

## Symptom

For a cut copy of a sorted file, one step that `dataset status` advises loses records and the other doubles them, both with status 0.

## Cause

Each reason had one sentence of advice, which suited only a grown copy and named no file.

## Fix

`dataset/pending_steps.cc` gives each entry complete, quoted commands for each outcome, with the records that they add and remove. `dataset sync` without `--input` continues a recorded partition, since the log cannot reproduce the operator's own command.

## Cost

Longer warnings. Optional members of a pending entry hold the counts and the original's URL.

## Tests

- `tests/reproductions/user/bug_506_advice_for_cut_copy_loses_or_doubles_records.py`
- `test_each_step_for_a_grown_copy_has_its_stated_effect` in `tests/datasets/test_dataset_verdicts.py`
