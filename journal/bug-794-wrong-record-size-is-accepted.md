# Bug 794: wrong record size is accepted

State: open

Class: wrong answer

Cause: Detection of the record size

Known issue: A wrong `--record-size` is accepted if the true size is a multiple of it or above 1 KiB, or the file is random or tiny, and records are sorted misaligned with status 0.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it. It is what release 2.0 left of [bug 52](bug-052-misaligned-lines-with-nul.md).
