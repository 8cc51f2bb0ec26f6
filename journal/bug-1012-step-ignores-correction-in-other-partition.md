# Bug 1012: step ignores correction in other partition

State: open

Class: wrong answer

Cause: Corrections

Known issue: If a pending file overlaps a source that a step for another partition has corrected since, its `add` step has no warning until the next sync, and adds the shared records twice with status 0.

Found by a model tester who ran printed steps and compared reads with a ledger. It is no regression.

## Symptom

A file of the second night overlaps `a.dat` of the first, which has grown too. After the `replace` step of `a.dat`, `dataset status` offers `add its record_count=600` for that file, without the usual warning of repeated records. The command exits with 0, the dataset has 500 records twice, and `read --strict` passes. A replacement by another grown copy, or a `dataset restore`, has the same effect.

## Cause

A step syncs only its own partition, so the other's entry still names the retracted source. `add_content_steps` (`src/dataset/pending_steps.cc`) concludes that no record can repeat, and prints `--allow-overlap`, which admits any overlap.

## What is left to try

Warn if any source was sorted after the entry's `since_version`, or let the step sync the partition without `--allow-overlap` first.

## Tests

- `tests/reproductions/late-fixes/bug_1012_step_ignores_correction_in_other_partition.py`
