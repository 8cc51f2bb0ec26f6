# Bug 717: unpaired surrogate refused without cause

State: open

Class: broken promise

Cause: Refusal of valid input

Known issue: JSON with an unpaired surrogate escape outside the key fails with a bare "syntax error", and `NaN`, `Infinity` or a huge exponent is a bad record too.

Found in release 2.0 by the model tester "public". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

## Tests

- `tests/reproductions/public/bug_717_unpaired_surrogate_refused_without_cause.py`
