# Bug 784: downgrade to 1.0 deletes checksum files

State: open

Class: loss

Cause: Earlier releases

Known issue: After a downgrade to 1.0 without the deny policy, a repeated command deletes a published S3 output's checksum files, and `read` fails.

It is what release 2.0 left of [bug 40](bug-040-downgrade-deletes-checksums.md), as a model tester's review of the journal found.
