# Bug 945: empty later field of lines fails job

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 sorts this input (T13: an empty text field is the empty text), so it is a regression of the fixes of bugs 606 to 609.

## Symptom

A job on `lines` fails if a text field of its key is empty in every line, also with the `--include`
that the error advises.

## Cause

`LineFieldParser::parse_record` (`src/text/line_parser.cc`) now counts an empty field as absent. `find_files_without_key` (`src/scheduler/jobs/text_checks.cc`) refuses the file and advises `--include`, but the job-wide check in `check_text_input` ignores `is_included`, so no option sorts the input with this key. The advice fails in the same way for JSON Lines in which no file has the member.

## Fix

An empty field counts as present in a file that `--include` names, and the job's check advises that option too. The first fix waived the whole check, which caused [bug 912](bug-912-inclusion-accepts-misspelt-key.md).

## Cost

None.

## Tests

- `tests/reproductions/regressions/bug_945_empty_later_field_of_lines_fails_job.py`
