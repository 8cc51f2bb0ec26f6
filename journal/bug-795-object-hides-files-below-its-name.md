# Bug 795: object hides files below its name

State: open

Class: wrong answer

Cause: Files that a listing omits

Known issue: On MinIO, a non-empty object or a delete marker `b.dat` hides the files below `b.dat/`, which are left out with status 0.

It is what release 2.0 left of [bug 51](bug-051-object-hides-prefix.md), as a model tester's review of the journal found.

## What was tried

MinIO's walk filters the entries of a directory by the request's prefix, so a prefix that ends within a hidden name might have passed over the object's own metadata. It does not. With `b.dat` and five keys below it, on MinIO of 2025-01-20, 54 requests were tried: both versions of ListObjects and ListObjectVersions, with and without a delimiter, and nine combinations of prefix (`b.dat/`, `b.dat/p`, `b.dat/0`, ...) and start key. Only a prefix that spells a whole hidden subdirectory returned a key.

An object with hidden keys and the same object without any thus give equal replies, and the second is every ordinary input file on MinIO. Names that are known in advance can be opened: those in a checksum file, and the manifest of an output ([bug 835](bug-835-deleted-marker-hides-output-from-glob.md)).

## Independent review

It holds for a client with S3 permissions only; the requests were not repeated. No fix is left to try.
