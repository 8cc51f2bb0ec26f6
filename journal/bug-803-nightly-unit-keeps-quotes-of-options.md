# Bug 803: nightly unit keeps quotes of options

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "operator".

## Cause

`deploy/rangesort-nightly.service` and `deploy/rangesort-prepare.service` let `sh` split `$$NIGHTLY_OPTIONS`, which keeps quotes. Passing systemd's `$NIGHTLY_OPTIONS` as the script's arguments would not (the script then needs to expand that word, with `shlex.split`).

## Symptom

The nightly and prepare units keep the quotes in `NIGHTLY_OPTIONS`, so `--exclude 'test-*'` matches nothing and the file is sorted with status 0.

## Cause

`sh` split the variable, which keeps quotes.

## Fix

systemd splits `$NIGHTLY_OPTIONS`, and the script passes the words on.

## Cost

None.

## Tests

- `tests/reproductions/operator/bug_803_nightly_unit_keeps_quotes_of_options.py`
- `test_nightly_service_removes_the_quotes_of_its_options`
