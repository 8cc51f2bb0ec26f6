# Bug 975: padding check misses pair after control bytes

State: open

Class: wrong answer

Cause: Keys of a read

Known issue: `--unique` silently keeps a text id with both paddings if over 1/16 of the values before it in its range or read have a control byte, such as a leading tab.

Found by the developer of the fix of bug 957, of which it is the remainder. Release 2.0 keeps both in every case.

## Cause

`DuplicateRule::check_padding` (`src/output/duplicate_rule.cc`) decides when it meets the pair, from the groups so far. After 300 ids with a leading tab, it ignores the field for the next 4,500 groups. A fix would remember the pair and decide at the end of the range; that was not tried.

## Tests

- `tests/reproductions/regressions/bug_975_padding_check_misses_pair_after_control_bytes.py`
