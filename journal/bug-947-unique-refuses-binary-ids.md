# Bug 947: unique refuses binary ids

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 gives the right output, so it is a regression of the fix of bug 635. Three million random ids of 4 bytes failed at the first try; the expected number of such pairs is 0.6 for one million. The job fails after its maps, on some nights only, and a `read --unique` after it has printed records.

## Symptom

`--unique` on a binary id of type `bytes` fails if two neighbouring ids differ only in a last byte of 0x00 and 0x20, unless it has `FIELD:exact`.

## Cause

`extract_text` (`src/output/duplicate_rule.cc`), which `DuplicateRule::check_padding` calls, takes any value without a byte below 0x20 for text. That includes invalid UTF-8 such as `9c e1 47`, and holds for two thirds of random prefixes of 3 bytes. The other values of the field, most of which are clearly binary, are not considered.

## Fix

The filter samples the first 4,096 groups of its range or read, and the commit the ranges' first and last keys. A field is binary, and is not checked, while over 1/16 of those values have a control byte. Even the last byte alone has one in 1/8 of random or sequential ids. Requiring UTF-8 was rejected, since it would let Latin-1 and EBCDIC texts pass, and so was a single binary value, which one tab in a text would give.

## Cost

A pair among the first few groups of a range can still be refused, and needs `:exact`. In a text field, such a pair is missed if a value with a control byte precedes it by fewer than 16 groups at the start of a range.

## Tests

- `tests/reproductions/regressions/bug_947_unique_refuses_binary_ids.py`
- `test_text_with_two_paddings_is_refused_unless_it_is_exact` in `tests/integration/test_deduplication.py`
