# Bug 950: verify refuses earlier rejected records

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 verifies that output, so it is a regression of the fixes of bugs 636 and 649 together.

## Symptom

`verify` exits with 1 for a correct deduplicated output of release 2.0 if one input file has more
than 4 MiB of rejected records.

## Cause

`visit_file` (`src/tools/kept_records.cc`) reads a whole file as one extent, to which `RejectionLimits::try_add_record` (`src/input/text_reader.cc`) applies `kMaxRejectedBytesPerFile`. Release 2.0 had that limit for each map. `check_deduplication` (`src/tools/verifier.cc`) reports the error as a problem of the output.

## Fix

That check skips bad records without counting them; the scan of the input compares their totals.

## Cost

None.

## Tests

- `tests/reproductions/regressions/bug_950_verify_refuses_earlier_rejected_records.py`
