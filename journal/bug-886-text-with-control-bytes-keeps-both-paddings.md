# Bug 886: text with control bytes keeps both paddings

State: open

Class: wrong answer

Cause: Detection of binary fields

Known issue: If over 1/16 of the values of a fixed-width text field in a range or read have a control byte, such as a trailing tab, `--unique` can take the field for binary, and silently keep an id with both paddings.

It is the remainder of [bug 975](bug-975-padding-check-misses-pair-after-control-bytes.md), as a model reviewer found.

## Symptom

A tenth of 2,000 ids end in a tab. Another id, once with spaces and once with NUL bytes, is kept twice with status 0. Without the tabs, the job fails.

## Why it is open

`DuplicateRule::check_padding` infers from the share of control bytes whether a field is text, because two binary ids may differ only in those bytes. A lower threshold moves the limit, and refuses more binary ids. No fix was attempted.

## Tests

The expected failure is `tests/reproductions/late-fixes/bug_886_text_with_control_bytes_keeps_both_paddings.py`.
