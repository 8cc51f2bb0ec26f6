# Bug 767: linked file cannot be withdrawn by its URL

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "datasets".

## Symptom

An input file that is a symbolic link cannot be withdrawn or acknowledged by the URL that `dataset files` prints.

## Cause

`--file` resolved every link, but the log has a link below an input under its own path.

## Fix

`--file` takes the form of the path with the fewest resolved links that the log has. `move-input --from` uses the same forms.

## Cost

For a path with a link, the command reads the source tables once more.

## Tests

- `tests/reproductions/datasets/bug_767_linked_file_cannot_be_withdrawn_by_its_url.py`
