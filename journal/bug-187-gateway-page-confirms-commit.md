# Bug 187: a gateway's page with status 200 confirms a file of the commit

State: fixed

Found by the model tester "clients3" (find 2), on 6491d93. Release 1.2 has it too.

## Symptom

A gateway answered one request of the commit with its maintenance page. `submit` exited with status 0, and the output lacked its checksum file, its input list or its manifest.

## Cause

`S3Client::send_attempt` accepted any status 200 for a request without an XML result. The page thus confirmed a PUT, or showed that the file existed already. Only the read of a range required an ETag.

## Fix

One rule in the retry loop covers every request for an object, in the Python reader too. A successful reply is the store's if it has `x-amz-request-id`, or else an ETag and no HTML. Any other is retried like an outage. A DELETE needs no ETag. The check for ranges is gone.

Requiring the request id was rejected, since some stores send none. A page that has an ETag and another content type still passes; reading each file back would not help, because the page can answer that request too.

The model tester "paths3" (find 1) showed that the first version also required an ETag of the reply about a bucket's versioning, so no job started on a store without request ids. `test_store_without_request_ids_serves_a_job` failed on it.

Its find 4 was a page with status 206, 202 or 204. The rule now covers every status of success; the test's cases with 206 failed before.

The model tester "commit4" (find 6) answered an `AbortMultipartUpload` with status 200 and `text/plain`, and a manifest appeared after `cancel`. No reply to a DELETE is sure to be the store's, but a listing is. The uploads and the permits (bug 39) are therefore listed again, and one that remains counts as an outage.

The model tester "clients5" (on 46b7c4b) showed two gaps in `find_outputs`. It did not repeat a listing after such a page (find 12), and it took a truncated page without a continuation token for the whole listing (find 9), which is now an error. `test_python_glob_repeats_a_listing_after_a_gateway_page` and `test_python_glob_refuses_a_truncated_listing_without_a_token` failed before, and both scripts pass.

## Cost

One more listing after an upload or a permit of a stopped publisher is deleted. On a store without request ids, an input object of type `text/html` counts as unavailable.

## Tests

In `tests/integration/test_s3_clients.py`, all cases of `test_page_of_a_gateway_confirms_no_file_of_the_commit` and `test_page_of_a_gateway_in_place_of_a_file_is_retried` fail on 6491d93. The original script passes. The store of `test_store_that_ignores_conditions_is_refused` now confirms its PUT with an ETag, as a real one does.

`test_plain_text_reply_of_a_gateway_confirms_no_abort` found the cancelled job published before the second listing. The script of that find passes.
