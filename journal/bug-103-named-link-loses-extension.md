# Bug 103: a named link to a compressed file is refused

State: fixed

Found by the model tester "input" (find 8), on 2b3457f.

## Symptom

The command exited with status 2, and advised naming the gzip data `*.gz`.

## Cause

`add_input_url` (`src/client/job_options.cc`) resolves the path's last component before the name decides the compression.

## Fix

`resolve_input_url` resolves only the directory of a link named `*.gz` or `*.zst` whose target is a file with neither extension. The job then reads it as it does in a listed directory. Keeping every link was rejected: `latest` may point to a compressed name.

## Cost

A named link `*.gz` to uncompressed records is now a bad file, as it was in a directory.

## Tests

`test_named_link_keeps_its_extension` in `tests/integration/test_input_acceptance.py` was refused before. `test_named_link_to_a_compressed_name_is_resolved` is the ordinary case. The original script passes.
