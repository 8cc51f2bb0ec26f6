# Bug 573: unrelated delivery ends omitted entry

State: open

Class: wrong answer

Cause: End of a pending entry

Known issue: An unrelated delivery under the name of a bad file without a readable record counts as its repair, and `read --strict` passes without that file.

Found in release 2.0 by the model tester "dataset-leads". It is what release 2.0 left of [bug 141](bug-141-reused-url-hides-omitted-file.md) and [bug 110](bug-110-completed-upload-warns.md).

## Tests

- `tests/reproductions/dataset-leads/bug_573_unrelated_delivery_ends_omitted_entry.py`
