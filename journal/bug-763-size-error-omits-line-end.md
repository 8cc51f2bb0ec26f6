# Bug 763: size error omits line end

State: open

Class: broken promise

Cause: Messages

Known issue: Fixed-width text with a missing or extra last line end is refused for its size, without that cause.

Found in release 2.0 by the model tester "regressions".

## Tests

- `tests/reproductions/regressions/bug_763_size_error_omits_line_end.py`
