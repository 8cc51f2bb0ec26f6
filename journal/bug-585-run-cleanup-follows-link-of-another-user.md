# Bug 585: run cleanup follows link of another user

State: open

Class: loss

Cause: Ownership of run storage

Known issue: If another user puts a link into a shared `--run-storage` directory, a job's cleanup follows it and deletes a published output.

Found in release 2.0 by the model tester "guards".

## Tests

- `tests/reproductions/guards/bug_585_run_cleanup_follows_link_of_another_user.py`
