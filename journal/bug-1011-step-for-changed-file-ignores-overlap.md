# Bug 1011: step for changed file ignores overlap

State: open

Class: wrong answer

Cause: Corrections

Known issue: If a changed file's old content is withdrawn or has a copy, its step adds the new content without a warning although that overlaps another sorted file, so the shared records appear twice with status 0.

Found by a model tester's random sequences of deliveries and printed steps. It is no regression.

## Symptom

`b.dat` is a grown copy of `a.dat`, and replaces it by the printed step. Then `a.dat` grows too, and is pending as `changed`. Its step says `add its record_count=600`, without the usual warning of repeated records. The command exits with 0, the dataset has the first 500 records twice, and `read --strict` passes.

## Cause

`classify_files` (`src/dataset/source_classification.cc`) replaces the verdict on the new content by `CHANGED`, so the entry relates only to the old content. `add_content_steps` (`src/dataset/pending_steps.cc`) then prints `--allow-overlap`, which admits the change and any overlap. A plain correction is safe, because `--changed-files replace` makes the file `overlapping` first.

## What is left to try

Record in the entry that the new content overlaps another live source. Its steps can then warn, or withdraw that source.

## Tests

- `tests/reproductions/late-fixes/bug_1011_step_for_changed_file_ignores_overlap.py`
