# Bug 947: unique refuses binary ids

State: open

Class: broken promise

Cause: Refusal of valid input

Known issue: `--unique` on a binary id of type `bytes` fails if two neighbouring ids differ only in a last byte of 0x00 and 0x20, unless it has `FIELD:exact`.

Found by a model tester of the fixes. Release 2.0 gives the right output, so it is a regression of the fix of bug 635. Three million random ids of 4 bytes failed at the first try; the expected number of such pairs is 0.6 for one million. The job fails after its maps, on some nights only, and a `read --unique` after it has printed records.

## Cause

`extract_text` (`src/output/duplicate_rule.cc`), which `DuplicateRule::check_padding` calls, takes any value without a byte below 0x20 for text. That includes invalid UTF-8 such as `9c e1 47`, and holds for two thirds of random prefixes of 3 bytes. The other values of the field, most of which are clearly binary, are not considered.

## Tests

- `tests/reproductions/regressions/bug_947_unique_refuses_binary_ids.py`
