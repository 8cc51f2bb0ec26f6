# Bug 70: --input-list with --exclude-sorted takes quadratic time

State: fixed

Found by the model tester "input" (find 6), on 2b3457f.

## Symptom

20,000 files took 395 s as a list, and 4 s as a directory. After 7,000 prepared files were renamed, the coordinator did not answer for 20 s.

## Cause

`is_selected` (`src/input/file_names.cc`) scans all input URLs. `src/input/sorted_exclusion.cc` calls it for each source that the listing lacks, and so does `add_removed_sources` (`src/scheduler/jobs/input_reconciliation.cc`), on the event loop.

## Fix

`InputMatcher` indexes the input URLs once, and looks up a URL and each directory above it. Globs are indexed by the directory above their first pattern. It replaces `is_selected` in all four callers.

## Cost

One hash set of the input URLs for each listing with exclusions, and for each change of a job's input. Many globs in one directory are still tried one by one.

## Tests

`InputMatcherTest` has the selection rules, and 200,000 queries of a list of 200,000 URLs, which a scan would not finish. The earlier expected failure compared CPU times; it passed with the fix, and was removed as a timed test. Both original scripts pass.
