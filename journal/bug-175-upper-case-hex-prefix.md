# Bug 175: a text key that starts with 0X is parsed as hex

State: fixed

Found by the model tester "clients2" (find 4), on e733443. Release 1.2 has it too.

## Symptom

With upper-case ids, `--prefix 0X` returned every record, and `--key 0X1234` none, with exit status 0.

## Cause

`has_hex_prefix` (`src/sort/key_text.cc`) accepted `0X`, although the manual names only `0x`, and `parse_bytes` accepted no digits at all.

## Fix

Only `0x` starts a hex value of a `bytes` or `text` field, and it needs digits. Integers still accept `0X`, which cannot be mistaken there. Such bytes are still shown as hex, so that manifests and earlier releases agree.

## Cost

A script that wrote hex as `0X` now selects text. The changelog has the step.

## Tests

`KeyTextTest.ParsesPrefixes` and `RefusesInvalidValuesWithCause` have the cases; the first had expected `0X` to be hex. They were not run on the earlier code, where the tester's script fails. It passes now.
