# Bug 803: nightly unit keeps quotes of options

State: open

Class: wrong answer

Cause: Service units

Known issue: The nightly and prepare units keep the quotes in `NIGHTLY_OPTIONS`, so `--exclude 'test-*'` matches nothing and the file is sorted with status 0.

Found in release 2.0 by the model tester "operator".

## Cause

`deploy/rangesort-nightly.service` and `deploy/rangesort-prepare.service` let `sh` split `$$NIGHTLY_OPTIONS`, which keeps quotes. Passing systemd's `$NIGHTLY_OPTIONS` as the script's arguments would not (the script then needs to expand that word, with `shlex.split`).

## Tests

- `tests/reproductions/operator/bug_803_nightly_unit_keeps_quotes_of_options.py`
