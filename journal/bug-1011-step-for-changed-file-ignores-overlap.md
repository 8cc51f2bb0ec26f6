# Bug 1011: step for changed file ignores overlap

State: fixed

Class: wrong answer

Cause: Corrections

Found by a model tester's random sequences of deliveries and printed steps. It is no regression.

## Symptom

`b.dat` is a grown copy of `a.dat`, and replaces it by the printed step. Then `a.dat` grows too, and is pending as `changed`. Its step says `add its record_count=600`, without the usual warning of repeated records. The command exits with 0, the dataset has the first 500 records twice, and `read --strict` passes.

## Cause

`classify_files` (`src/dataset/source_classification.cc`) replaces the verdict on the new content by `CHANGED`, so the entry relates only to the old content. `add_content_steps` (`src/dataset/pending_steps.cc`) then prints `--allow-overlap`, which admits the change and any overlap. A plain correction is safe, because `--changed-files replace` makes the file `overlapping` first.

## Fix

The rule of bug 1010. If the new content overlaps another live source, the entry names it, no step withdraws the old content, and the `add` step warns. A change to withdrawn content is now searched for overlaps too.

## Cost

That of bug 1010.

## Tests

- `tests/reproductions/late-fixes/bug_1011_step_for_changed_file_ignores_overlap.py`
- `tests/datasets/test_dataset_verdicts.py`: `test_step_warns_if_a_change_overlaps_another_file` and `test_held_correction_that_overlaps_another_file_has_no_replace_step`
