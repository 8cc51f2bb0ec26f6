# Bug 45: reading a night's first output alone does not warn that late outputs exist

State: fixed

Known from the journal (K13), and reproduced on 2b3457f.

## Symptom

A file arrived after the night's commit, and was sorted into `-late-1`. `read`, `ranges` and Python returned the first output without a warning.

## Cause

Readers took their warnings only from the manifest, which cannot name a later file.

## Fix

`read`, `ranges` and `SortedOutput` list the parent of their outputs, and warn of each finished `OUTPUT-late-N` that they were not given. A reader that cannot list the parent looks for the manifest of `-late-1`. `verify` judges one output against its own input, so it does not look.

The model tester "identity" (find 12) showed that a night that is a symbolic link hid its late outputs. Readers now look beside both the link and its target.

Rejected: probing `-late-1`, `-late-2` and so on without a listing, which stops at a gap; and a warning whenever the listing is denied, which readers with the documented minimal S3 policy would get on every read.

The model tester "readers" (find 3) showed a regression behind gateways that refuse a listing with 400, 401, 405, 501 or `NoSuchBucket`. Every permanent error of an S3 listing now leads to the probe. So does an HTML page with status 200, which no truncated listing resembles. Only this listing treats the page as final; for a job or the state log it may be an outage. The Python reader had taken a well-formed page for an empty listing, also in `find_outputs`. The probe is for the first late output that the reader was not given, so it finds `-late-2` too.

## Cost

One listing for each parent directory of a read, limited on S3 to the names' common prefix, and one HEAD or `stat` for each late output.

## Tests

In `tests/integration/test_read_globs.py`, for both readers: `test_readers_name_the_late_outputs_that_they_were_not_given` and `test_reader_that_may_not_list_still_names_first_late_output`. On 1.2 neither got a warning. The bug had no script.

`test_reader_behind_a_gateway_without_listings_names_first_late_output` failed before that change, and its script passes. `test_readers_probe_for_late_outputs` in `tests/integration/test_html_listing.py` has the HTML page, for which `read` failed after 30 s. The model tester "clients2" (find 15) found the Python reader's part independently, and its script passes.
