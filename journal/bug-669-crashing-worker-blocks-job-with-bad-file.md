# Bug 669: crashing worker blocks job with bad file

State: open

Class: hang

Cause: Health rules for workers

Known issue: One worker in a crash loop blocks a job with an unreadable or removed file for as long as the loop lasts.

Found in release 2.0 by the model tester "core-leads".

## Tests

- `tests/reproductions/core-leads/bug_669_crashing_worker_blocks_job_with_bad_file.py`
