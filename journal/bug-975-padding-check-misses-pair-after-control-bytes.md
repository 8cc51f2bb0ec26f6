# Bug 975: padding check misses pair after control bytes

State: fixed

Class: wrong answer

Found by the developer of the fix of bug 957, of which it is the remainder. Release 2.0 keeps both in every case.

## Symptom

`--unique` silently keeps a text id with both paddings if over 1/16 of the values before it in its range or read have a control byte, such as a leading tab.

## Cause

`DuplicateRule::check_padding` (`src/output/duplicate_rule.cc`) decided when it met the pair, from the groups so far. Values with the same control byte sort together, and each counted as binary.

## Fix

A value counts as binary only for a control byte after the start that it shares with the previous value, so such a cluster counts once. A pair is remembered, and refused as soon as the share of binary values is at most 1/16.

Remembering the pair alone passes the script, but not with many ranges, where the ids with a tab fill most of one. A field in which over 1/16 of the values vary in control bytes is binary by the documented rule.

## Cost

None in time. False refusals: none in 24 sorts of up to 3 million random ids of 4 bytes, dense, sparse and little-endian, into 2 and 40 ranges. Dense ids at intervals of 0x20 above 0x20202000 now always need `:exact`; before, that depended on where a range started.

## Tests

- `tests/reproductions/regressions/bug_975_padding_check_misses_pair_after_control_bytes.py`
- `test_text_with_two_paddings_is_refused_unless_it_is_exact` in `tests/integration/test_deduplication.py`
