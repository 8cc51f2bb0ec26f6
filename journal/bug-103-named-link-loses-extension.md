# Bug 103: a named link to a compressed file is refused

State: open

Known issue: A symbolic link `*.gz` or `*.zst` whose target lacks that extension is refused if `--input` or `--input-list` names it. Name its directory, or a quoted glob.

Found by the model tester "input" (find 8), on 2b3457f.

## Symptom

The command exited with status 2, and advised naming the gzip data `*.gz`.

## Cause

`add_input_url` (`src/client/job_options.cc`) resolves the path's last component before the name decides the compression.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_input.py`: `test_named_link_keeps_its_extension`. It covers `--input` and gzip.
