# Bug 757: page omits rejected record counts

State: open

Class: broken promise

Cause: Status page

Known issue: The status page shows no counts of rejected or dropped records.

Found in release 2.0 by the model tester "page".

## Tests

- `test_page_shows_the_count_of_rejected_records` in `tests/known_bugs/test_known_monitoring.py`
