# Bug 193: credentials that are written key by key fail a waiting job

State: fixed

Found by the model tester "clients3" (find 14), on 6491d93. Release 1.2 has it too.

## Symptom

A token had expired, and three commands wrote the new key id, token and secret 5 s apart. The job failed with `SignatureDoesNotMatch`.

## Cause

`CredentialCache::handle_refusal` replaced the expired credentials by the mixed ones, whose refusal is permanent.

## Fix

For one minute after a reply that names an expired token, a denial of the signature, the token or the key id is retried.

The first version retried every denial. The model tester "paths3" (find 2) showed that the expected denials of a least-privilege policy then failed each submission after a renewal. `test_denial_of_an_optional_request_after_an_expiry_is_not_retried` failed on it.

## Cost

A wrong secret in that minute is reported up to a minute later.

## Tests

`test_mixed_credentials_after_an_expiry_are_retried` found failed tasks before. The original script passes.
