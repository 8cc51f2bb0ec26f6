# Bug 1010: replace step doubles second overlapped source

State: open

Class: wrong answer

Cause: Corrections

Known issue: If a pending file overlaps several sorted files, its `replace` step withdraws only the first, so the others' records appear twice with status 0.

Found by a model tester who ran printed steps and compared reads with a ledger. It is no regression.

## Symptom

`a.dat` and `b.dat` are sorted. A late `day.dat` has the records of both, and is pending as `overlapping`. The effect of its `replace` step names only `a.dat`, and has no warning. Both commands exit with 0, the dataset has the records of `b.dat` twice, and `read --strict` passes.

## Cause

`classify_overlap` (`src/dataset/source_classification.cc`) returns the first live source that the file overlaps. `add_content_steps` (`src/dataset/pending_steps.cc`) withdraws that one, and then passes `--allow-overlap`, which admits any overlap.

## What is left to try

Offer no `replace` step while the file overlaps another live source, as for a misdelivered copy, and name all sources in the message.

## Tests

- `tests/reproductions/late-fixes/bug_1010_replace_step_doubles_second_overlapped_source.py`
