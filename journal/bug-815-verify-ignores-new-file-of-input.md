# Bug 815: verify ignores new file of input

State: open

Class: wrong answer

Cause: Verification

Known issue: `verify OUTPUT`, the check before the input is deleted, exits with 0 and no notice although the input has a file that was never sorted.

Found in release 2.0 by the model tester "operator".

## Cause

`pin_inputs` (`src/tools/verifier.cc`) opens only the recorded files, and never lists `manifest.input_urls`.

## Tests

- `tests/reproductions/operator/bug_815_verify_ignores_new_file_of_input.py`
