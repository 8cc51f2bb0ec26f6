# Bug 682: refused name keeps late files pending

State: fixed

Class: hang

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Symptom

One refused name, such as `a.dat.bak`, keeps all late files of its partition pending.

## Cause

Any refusal of the listing stopped the partition's late job.

## Fix

The plan lists the input again without the refused names, and its job excludes them. They stay pending. Other refusals, such as a broken link or a malformed checksum file, still stop the job, since they may concern the other files.

## Cost

One more listing while such a name exists.

## Tests

- `test_refused_names_hold_back_no_late_file` in `tests/datasets/test_dataset_verdicts.py`
