# Bug 648: bad record limit covers joined lines

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "public".

## Symptom

`--max-bad-records 1` leaves out any number of valid lines between two stray quotes as one record, with status 0.

## Cause

A record of several lines was protected only if its first defect was a wrong quote.

## Fix

It is also never rejected if one of its later lines is a valid record by itself. Refusing every bad record of several lines was the alternative, but would refuse each note with a line feed beside a wrong key.

## Cost

False refusal: a bad record whose quoted text has a line with the file's number of fields and a valid key.

## Tests

- `tests/reproductions/public/bug_648_bad_record_limit_covers_joined_lines.py`
- `tests/integration/test_plan_independence.py`
