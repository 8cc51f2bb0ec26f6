# Bug 352: a remote path such as `host:out` becomes a local directory

State: fixed

## Symptom

`--output host:out` published into the local directory `host:out`, with status 0. `--state` and `--scratch` created one too.

## Cause

Only a slash after the colon counted as the form of scp and rsync.

## Fix

`normalize_url`, which all options use, refuses a relative path whose first component is `[USER@]HOST:...`. That also covers `minio:9000/bucket`. Two kinds of names are local: one that exists, since a shell expands globs to those and release 1.3 may have written one, and one with a time of day, such as `night-01T00:00`. A host `web-01` with a path `03` looks like the latter.

## Tests

The new URLs of `tests/integration/test_malformed_urls.py` were accepted before.
