# Bug 724: complete sparse file is refused

State: open

Class: broken promise

Cause: Holes in files

Known issue: A complete sparse file, or one that ends with 4 KiB of zeros on NFS or FUSE, is refused without `--include` or a checksum file.

It is what release 2.0 left of [bug 23](bug-023-preallocated-upload.md), as a model tester's review of the journal found.
