# Bug 837: broken link hides night from sync

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "clients".

## Cause

`keep_outage(entry.error)`, `src/sync/path_template.cc`, drops the listing's "broken symbolic link". Presumably the link's resolved, absent target then counts as archived; that step was not traced.

## Symptom

A night or month that is a broken link is neither sorted nor reported, and `read --strict` passes.

## Cause

The template's walk dropped the listing's error, and the link's absent target counted as archived.

## Fix

A broken link is an obstacle: a warning with exit status 4, unless it leads to partitions that are sorted. Its dates are `missed` once a later one is sorted.

## Cost

None.

## Tests

- `tests/reproductions/clients/bug_837_broken_link_hides_night_from_sync.py`
- `test_broken_link_is_reported_unless_its_nights_are_sorted`
