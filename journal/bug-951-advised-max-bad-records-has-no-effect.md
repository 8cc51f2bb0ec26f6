# Bug 951: advised max bad records has no effect

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 has no such advice; the fix of bug 762 added it. With a text key, release 2.0 sorted a repeated header as a record.

## Symptom

The next step of a failed text job advises `--max-bad-records` also where it cannot help: for a
repeated header, joined lines and exceeded limits of bad records.

## Cause

`src/monitoring/next_steps.cc` adds the advice for every `input_malformed` with a line number, also if the request has the option already, and if the error itself says that `--max-bad-records cannot leave it out`. `PartDecoder::end_record` (`src/text/part_decoder.cc`) makes a repeated header a fatal defect, not a bad record, unless the key's type rejects it.

## Fix

The advice is left out if the message says that the option does not or no longer cover the record.

## Cost

None.

## Tests

- `tests/reproductions/regressions/bug_951_advised_max_bad_records_has_no_effect.py`
