# Bug 512: correction after resend keeps old records

State: open

Class: wrong answer

Cause: Copies of a source

Known issue: After any resend of a file, even a deleted one, a correction of all its records is added to the old ones with status 0.

Found in release 2.0 by the model tester "user". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

## Tests

- `tests/reproductions/user/bug_512_correction_after_resend_keeps_old_records.py`
