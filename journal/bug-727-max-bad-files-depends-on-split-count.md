# Bug 727: max bad files depends on split count

State: open

Class: broken promise

Cause: Limits on bad records

Known issue: A file with too many bad records is omitted under `--max-bad-files` as gzip, but fails the job as a raw file.

Found in release 2.0 by the model tester "design".

## Tests

- `tests/reproductions/design/bug_727_max_bad_files_depends_on_split_count.py`
