# Bug 837: broken link hides night from sync

State: open

Class: wrong answer

Cause: Files that a listing omits

Known issue: A night or month that is a broken link is neither sorted nor reported, and `read --strict` passes.

Found in release 2.0 by the model tester "clients".

## Cause

`keep_outage(entry.error)`, `src/sync/path_template.cc`, drops the listing's "broken symbolic link". Presumably the link's resolved, absent target then counts as archived; that step was not traced.

## Tests

- `tests/reproductions/clients/bug_837_broken_link_hides_night_from_sync.py`
