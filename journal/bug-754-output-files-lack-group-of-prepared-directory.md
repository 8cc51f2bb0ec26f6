# Bug 754: output files lack group of prepared directory

State: open

Class: broken promise

Cause: File modes

Known issue: An output's files do not get the prepared directory's group or mode, so under umask 027 its readers get `EACCES`.

Found in release 2.0 by the model tester "guards".

## Tests

- `tests/reproductions/guards/bug_754_output_files_lack_group_of_prepared_directory.py`
