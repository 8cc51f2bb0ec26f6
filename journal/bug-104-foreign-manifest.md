# Bug 104: another program's _manifest.json refuses the input

State: fixed

Found by the model tester "input" (find 10), on 2b3457f.

## Symptom

The command exited with status 2: "field format_version must be an integer".

## Cause

`parse_manifest` (`src/output/manifest_json.cc`) takes any JSON with either member for its own, and `add_directory` (`src/input/url_expansion.cc`) does not consult `--exclude`.

## Fix

An invalid manifest counts as absent if `--exclude` has its own name, for a directory and for files named like ranges. The refusal gives that advice. A damaged output with an input list is still refused, as an output without its manifest.

Skipping such a file by default, or for a pattern such as `*.json`, was rejected: it may be a damaged manifest, whose checksums would then be ignored.

## Cost

None.

## Tests

`test_excluded_manifest_of_another_program_does_not_refuse_its_directory` in `tests/integration/test_input_acceptance.py` was refused before. `test_excluded_manifest_does_not_hide_a_damaged_output` has the remaining refusal. The original script passes.
