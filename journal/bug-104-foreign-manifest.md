# Bug 104: another program's _manifest.json refuses the input

State: open

Known issue: An input directory with another program's `_manifest.json` that has `job_id` or `ranges` is refused, even with `--exclude`. Rename that file, for example to `_upload.json`.

Found by the model tester "input" (find 10), on 2b3457f.

## Symptom

The command exited with status 2: "field format_version must be an integer".

## Cause

`parse_manifest` (`src/output/manifest_json.cc`) takes any JSON with either member for its own, and `add_directory` (`src/input/url_expansion.cc`) does not consult `--exclude`.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_input.py`: `test_excluded_manifest_of_another_program_does_not_refuse_its_directory`. It passes `--exclude`, and does not require that the file is skipped without it.
