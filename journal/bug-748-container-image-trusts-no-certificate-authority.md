# Bug 748: container image trusts no certificate authority

State: open

Class: broken promise

Cause: Container image

Known issue: The container image trusts no certificate authority, so it cannot use any HTTPS store without `AWS_CA_BUNDLE`.

Found in release 2.0 by the model tester "specs".

## Tests

- `tests/reproductions/specs/bug_748_container_image_trusts_no_certificate_authority.py`
