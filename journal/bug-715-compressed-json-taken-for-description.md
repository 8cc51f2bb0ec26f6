# Bug 715: compressed JSON taken for description

State: open

Class: broken promise

Cause: Refusal of valid input

Known issue: Every `*.json.gz` or `*.json.zst` file is refused as a description of other files, or omitted under `--max-bad-files`.

Found in release 2.0 by the model tester "public".

## Tests

- `tests/reproductions/public/bug_715_compressed_json_taken_for_description.py`
