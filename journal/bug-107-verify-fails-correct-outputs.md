# Bug 107: `verify --input` fails correct outputs

State: fixed

Found by the model tester "clients" (find 5), on 2b3457f.

## Symptom

Exit status 1 for an archived input with a skipped duplicate or an omitted file, and for every late output.

## Cause

Skipped and omitted files were recognized by their old URLs. The verifier's listing had no output URL, so a late output excluded its own files.

## Fix

Duplicates are found by content (bug 19). An omitted file has no digest, so it is found by its path below the input URL at the same index. The listing has the output's URL.

The model tester "proof" (find 8, on 7398888) showed two more refusals. That URL made the listing refuse an output that was archived below its input, so it is left out there. And every output of the job's `--exclude-sorted` had to exist. A missing one now gives a notice, and the input files that it held count as unsorted: nothing shows whether it was merged or withdrawn.

The model tester "copies" (find 7, on 5b6589e) showed that a merge failed against its nights' input if they had skipped copies, since only the merge's own options applied. A file is now left out if the input has its content more often than the output does, up to the number of skipped copies that the merge inherited. The merge must hold that content, or else the copy's holder, under the rule for deleted outputs above. Dropping files by URL was rejected, as it would bring back bug 19.

## Cost

That of bug 19, and for a merge one read of the input list of each holder outside it. An archive with another layout still needs its omitted files left out of `--input`.

## Tests

Five cases of `test_verify_named_input.py` failed on 1.2 with exit status 1: archived input with a duplicate, with a duplicate of an inherited source, with an omitted file (directory and glob), and late outputs. `test_output_that_was_archived_below_its_input_is_verified` and `test_deleted_excluded_output_matters_only_for_the_files_that_it_held` failed after the first fix. `test_merge_is_verified_without_the_copies_that_its_nights_skipped` and `test_copy_whose_holder_is_outside_the_merge_counts_once_that_is_deleted` failed after the second, with exit status 1. All the testers' scripts pass.
