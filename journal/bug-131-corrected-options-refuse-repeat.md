# Bug 131: with a corrected header or compression option, a repeat sorts no omitted file

State: fixed

Found by the model tester "operations" (find 5), on 2b3457f.

## Symptom

After the header recipe was applied, or compression enabled, the nightly command for an earlier
night exited 2, and its omitted file stayed unsorted.

## Cause

The published output refused the other options like any other job's command, so the script stopped
before its check for late files.

## Fix

If only the header, terminator or compression differs, the refusal has the reason `format_changed`.
The script then goes on to the late files, whose check compares each file with the output's sources.
Another key or record size still stops it, since such outputs cannot be read together.

Rejected: reporting the output as the command's success. It was not written with these options.

The model tester "window" (find 3) found that a new header without a prefix then cut a record from
a late file, and that `--expect-records` was not checked. A header now gives `format_changed` only
if the output had none and the new one has a prefix, and the script compares the night's count.
Its lead on `--stable` needs no change: the option only sets a member of the manifest, and does not
affect the order.

The model tester "options" (find 1) found that this refused the header recipe for a night that had
`header_bytes` alone. Adding a prefix to an unchanged `header_bytes` now gives `format_changed` too.

The model tester "operator2" found two faults with a header of whole records, which leaves a file
well-formed either way. The next night dropped the added prefix, and cut a record from a late file
(find 2); `--inherit-options` now keeps it. And a repeat gave status 0 although the new options read
a sorted file differently (find 3); the coordinator now compares each file's header size, and
refuses that repeat.

## Cost

None.

## Tests

`test_nightly_repeat_with_corrected_options_sorts_the_omitted_file` got exit status 2 before the
fix. The original script passes in both forms.

`test_repeat_with_a_header_for_every_file_is_refused` and
`test_repeat_with_another_compression_checks_the_count` got status 0 before that repair.
`test_repeat_that_adds_a_header_prefix_sorts_the_file_without_a_header` was refused before the last one.
`test_next_night_applies_an_added_header_prefix` and
`test_repeat_whose_header_options_read_a_sorted_file_differently_is_refused` failed before the
repairs of those two finds.
