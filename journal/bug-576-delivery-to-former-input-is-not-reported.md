# Bug 576: delivery to former input is not reported

State: fixed

Class: wrong answer

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Symptom

A night that is delivered only to the former input is not reported after a declared move, or if that input cannot be listed.

## Cause

A former template that could not be listed gave only a notice. After a declared move, release 2.0 already searched the former template, unless no sync had recorded it.

## Fix

An unlistable former input is a warning with exit status 4, until `--forget-input`. A night below a template that was never recorded is `missed` as a gap.

## Cost

A deleted bucket needs `--forget-input` once.

## Tests

- `test_former_input_that_cannot_be_listed_makes_a_sync_incomplete`
