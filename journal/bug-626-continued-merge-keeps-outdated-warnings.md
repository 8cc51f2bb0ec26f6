# Bug 626: continued merge keeps outdated warnings

State: open

Class: wrong answer

Cause: Warnings that a merge inherits

Known issue: A continued merge does not inherit the files that its input has come to lack, and `read --strict` accepts it.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_626_continued_merge_keeps_outdated_warnings.py`
