# Bug 835: deleted marker hides output from glob

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "clients".

## Symptom

On MinIO, `read --strict` and a merge of `sorted/*` lacked an output whose key was or had been an object.

## Cause

Readers ignored such objects. Jobs looked for deleted ones only if the input had plain files.

## Fix

A reader opens the manifest below each present or deleted object that its glob matches, and reads that output like any other. A job refuses a deleted marker among outputs, as it does among files. If a further wildcard follows the marker, a reader cannot know the name; that is [bug 795](bug-795-object-hides-files-below-its-name.md).

## Cost

One GetBucketVersioning for each glob on S3, a listing of versions on a versioned MinIO bucket, and one HEAD for each such object.

## Tests

The script, and `test_marker_hides_no_output_from_a_glob` in `tests/integration/test_input_deleted_markers.py`.
