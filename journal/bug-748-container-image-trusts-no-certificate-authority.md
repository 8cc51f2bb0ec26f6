# Bug 748: container image trusts no certificate authority

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "specs".

## Symptom

The container image trusts no certificate authority, so it cannot use any HTTPS store without
`AWS_CA_BUNDLE`.

## Cause

The bundle was in `/etc/ssl/certs`, which the static OpenSSL reaches only through Debian's links.

## Fix

It is copied to `/usr/lib/ssl/cert.pem`. The script builds the image's root from the file's lines;
no container engine was available.

## Cost

A bundle that users mount must have that path, or be named in `AWS_CA_BUNDLE`.

## Tests

- `tests/reproductions/specs/bug_748_container_image_trusts_no_certificate_authority.py`
