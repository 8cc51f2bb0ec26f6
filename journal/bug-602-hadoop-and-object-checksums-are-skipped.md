# Bug 602: Hadoop and object checksums are skipped

State: open

Class: wrong answer

Cause: Search for checksum files

Known issue: Hadoop's `.crc` files and the checksums in an object's metadata are skipped, so a file that differs from them is sorted.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
