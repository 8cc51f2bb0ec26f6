# Bug 145: the nightly script drops a configuration's `exclude_sorted`

State: fixed

Found by the model tester "connectors" (find 5), on 2b3457f.

## Symptom

With a byte order mark or a quoted key, the script missed the key. Its own `--exclude-sorted` overrode the file, and records were sorted twice with exit 0.

## Cause

The script's pattern accepted only a bare key at the start of a line.

## Fix

One function finds the three keys that the script needs, after a byte order mark and in either kind of quotes. A key that is spelled with escape sequences is still missed.

## Cost

None.

## Tests

In `tests/integration/test_nightly_options.py`: `test_exclusions_in_the_config_are_found_as_editors_save_them` got exit status 0 before the fix. The original script passes.
