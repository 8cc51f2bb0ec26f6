# Bug 1012: step ignores correction in other partition

State: fixed

Class: wrong answer

Cause: Corrections

Found by a model tester who ran printed steps and compared reads with a ledger. It is no regression.

## Symptom

A file of the second night overlaps `a.dat` of the first, which has grown too. After the `replace` step of `a.dat`, `dataset status` offers `add its record_count=600` for that file, without the usual warning of repeated records. The command exits with 0, the dataset has 500 records twice, and `read --strict` passes. A replacement by another grown copy, or a `dataset restore`, has the same effect.

## Cause

A step syncs only its own partition, so the other's entry still names the retracted source. `add_content_steps` (`src/dataset/pending_steps.cc`) concludes that no record can repeat, and prints `--allow-overlap`, which admits any overlap.

## Fix

The rule of bug 1010: a step without a warning looks for live overlaps when it runs. The file then stays pending, with steps for the new source.

## Cost

That step exits with 4 and adds nothing, since `dataset status` reads no source tables and cannot foresee the overlap.

## Tests

- `tests/reproductions/late-fixes/bug_1012_step_ignores_correction_in_other_partition.py`
- `tests/datasets/test_dataset_verdicts.py`: `test_outdated_step_does_not_repeat_records`
