# Bug 51: on MinIO, an object hides a prefix

State: continued

What release 2.0 left of it is [bug 631](bug-631-empty-object-hides-directory-on-minio.md) and [bug 795](bug-795-object-hides-files-below-its-name.md).

Known from the journal (K8). The model tester "input" found the versioned case (find 16), on 2b3457f.

## Symptom

With the objects `b.dat` and `b.dat/a.dat`, a job left out the second. On a versioned bucket, deleting the refused marker `depot-b`, as advised, gave exit status 0 without that depot.

## Cause

MinIO lists no key below the name of an object while any version or delete marker of it exists. The check saw only current objects that are named unlike the data.

## Fix

The advice now names all versions. On a versioned MinIO bucket, each searched prefix also gets a listing of versions, and a deleted object without an extension is refused if the data has one. Deleted names with an extension are not: uploads, lock files and withdrawn data would refuse ordinary input for good.

The model tester "clients5" (find 8) showed that nginx turned that check off, since it replaces the `Server` header. MinIO is now also recognized by its `x-amz-id-2` of 64 hexadecimal digits. Checking every store was rejected: the others hide nothing, so each refusal there would be false.

No request reveals the keys directly below a current object. We tried both listings, of objects and of versions, with nine combinations of prefix and start key and three delimiters, on plain and versioned buckets, and a HEAD of `b/`. Only a prefix that already names a hidden subdirectory showed a key. So `b.dat` with and without hidden objects gives the same listings, and the only safe rule would refuse every object on MinIO. The same holds for each remaining case. A flag `b.done`, or a deleted `b.dat`, is listed alike whether or not it hides keys, and without them it is ordinary input. If versions may not be listed, a deleted marker and its hidden keys give the listing of a bucket that never had them.

## Cost

One GetBucketVersioning for each bucket in each listing of S3 directories or globs. On a versioned MinIO bucket, one more listing for each input directory, and for each directory that a glob passes. A large versioned input would show it.

## Tests

`tests/integration/test_input_deleted_markers.py`: the refusals got exit status 0 on 1.2. The test with a proxy got exit status 0 on 46b7c4b. The scripts of the versioned case and of the proxy pass; that of current objects still fails, and is an expected failure in `tests/known_bugs/test_known_undetectable_input.py`.

## What closed it

An object `b.dat` with keys below it, and the same object without any, give equal replies to every request that does not name such a key. A safe default would refuse every object on MinIO. The manual requires a checksum file, which supplies the names: the hidden object is then opened, verified and sorted in input order. The test is `test_checksum_file_shows_an_object_that_another_hides`.

## Independent review

By a model that did not write the above. It did not repeat the search for a revealing request; the test asserts that the listing lacks the hidden key. On MinIO it gave each object a checksum file of its own and passed `--require-checksums`: the hidden object was left out with status 0, since its checksum file is hidden too. The manual now asks for one checksum file of the whole delivery. Verdict: the requirement stands with that declaration.
