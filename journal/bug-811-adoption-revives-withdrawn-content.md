# Bug 811: adoption revives withdrawn content

State: open

Class: wrong answer

Cause: Adoption

Known issue: An output that is adopted after a downgrade can bring withdrawn records back, with status 0 and no pending entry.

Found in release 2.0 by the model tester "operator".

## Cause

The adoption adds a `duplicated` entry, but the same sync ends it, because its `related_source` is retracted (`src/sync/pending_update.cc`).

## Tests

- `tests/reproductions/operator/bug_811_adoption_revives_withdrawn_content.py`
