# Bug 591: long header gives unreadable manifest

State: open

Class: loss

Cause: Wide CSV headers

Known issue: A CSV header whose JSON form exceeds 1 MiB gives a successful job with a manifest that no reader accepts, and blocks a dataset in `commit_unknown`.

Found in release 2.0 by the model testers "limits" and "datapath".

## Tests

- `tests/reproductions/limits/bug_591_long_header_gives_unreadable_manifest.py`
- `tests/reproductions/datapath/bug_591_wide_header_publishes_unreadable_manifest.py`
