# Bug 965: merge takes next delivery for a repair

State: fixed

Class: wrong answer

A model reviewer found it in the first fix of [bug 628](bug-628-merge-reports-repaired-file-as-omitted.md). No release has it.

## Symptom

A merge that named an output and, by itself, an unrelated later delivery at the URL of its omitted file no longer listed that file as omitted, and `--strict` passed. A shell's expansion of `inbox/*` names every file by itself.

## Cause

The spelling of `--input` was taken as evidence of a repair.

## Fix

The rule of datasets, `starts_with_head`, decides for merges too. The listing hashes the readable first records of a bad file, and the manifest keeps them. Without such evidence the warning stays, as in 2.0: [bug 838](bug-838-merge-reports-repair-without-evidence-as-omitted.md).

## Cost

Each listing reads the start of up to 1,000 bad files. The optional member `readable_head` of `omitted_files` in the manifest and the status, which earlier releases ignore.

## Tests

- `test_only_the_repair_of_an_omitted_file_ends_its_warning` and `test_new_file_ends_no_warning_without_evidence_of_a_repair` in `tests/integration/test_merge_warnings.py`. They replace a test of the first fix that expected unrelated content to end the warning.
