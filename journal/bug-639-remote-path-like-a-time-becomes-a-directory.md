# Bug 639: remote path like a time becomes a directory

State: fixed

Class: wrong answer

It is what release 2.0 left of [bug 352](bug-352-remote-path-becomes-a-directory.md), as a model tester's review of the journal found.

## Symptom

A remote path that looks like a time of day, such as `web-01:03`, is taken for a local directory.

## Cause

Any `-HH:MM` counted as a time of day, although `NAME-NN` is a usual host name.

## Fix

A time of day must follow a date, a digit and `T`, or an underscore. Other such names are refused as
remote, unless they exist.

## Cost

A new relative name such as `run-12:30` needs `./`, as the error says.

## Tests

- `test_malformed_url_is_refused`
