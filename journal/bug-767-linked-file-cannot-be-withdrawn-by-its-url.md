# Bug 767: linked file cannot be withdrawn by its URL

State: open

Class: broken promise

Cause: Arguments and settings

Known issue: An input file that is a symbolic link cannot be withdrawn or acknowledged by the URL that `dataset files` prints.

Found in release 2.0 by the model tester "datasets".

## Tests

- `tests/reproductions/datasets/bug_767_linked_file_cannot_be_withdrawn_by_its_url.py`
