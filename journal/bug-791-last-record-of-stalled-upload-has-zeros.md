# Bug 791: last record of stalled upload has zeros

State: open

Class: wrong answer

Cause: Truncated files

Known issue: A stalled preallocated upload that lacks only the end of its last record is sorted with those zeros.

It is what release 2.0 left of [bug 23](bug-023-preallocated-upload.md), as a model tester's review of the journal found.

## What was tried

A final record of zeros is now refused ([bug 630](bug-630-upload-gap-is-sorted-on-fuse.md)), and so is a last page of zeros that exceeds the padding. That covers writers of whole records and of whole pages. Left is a writer that stops inside the last record, and not at a page.

| | History A | History B |
|---|---|---|
| The producer | Preallocates, and stalls 30 bytes before the end | Writes a last record whose final field of 30 bytes is absent, as NUL bytes |
| Observable | Only written extents, and 30 final zeros | The same |
| Right result | Refuse | Sort |

Refusing a last record with more final zeros than any of the first 655 would, by calculation, refuse up to one in 656 valid files with NUL-padded text, which is 76 a night at 50,000 files. It was not built.

## Independent review

It holds: extents have the granularity of a page, and the bytes are equal. No fix without false refusals is left to try.
