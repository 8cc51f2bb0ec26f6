# Bug 758: narrow page cuts off refusal

State: open

Class: broken promise

Cause: Status page

Known issue: At a phone's width, the cause of a refusal is cut off.

Found in release 2.0 by the model tester "page".

## Tests

- `test_refusal_is_complete_at_the_width_of_a_phone` in `tests/known_bugs/test_known_monitoring.py`
