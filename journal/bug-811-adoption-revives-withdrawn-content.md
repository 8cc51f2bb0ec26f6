# Bug 811: adoption revives withdrawn content

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "operator".

## Symptom

An output that is adopted after a downgrade can bring withdrawn records back, with status 0 and no pending entry.

## Cause

The adoption added a `duplicated` entry, and the same sync ended it because its related source was retracted.

## Fix

The entry stays if that withdrawal precedes the adoption. Its steps withdraw the adopted file, or keep it.

## Cost

None.

## Tests

- `tests/reproductions/operator/bug_811_adoption_revives_withdrawn_content.py`
