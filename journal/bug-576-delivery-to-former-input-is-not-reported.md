# Bug 576: delivery to former input is not reported

State: open

Class: wrong answer

Cause: Moved inputs

Known issue: A night that is delivered only to the former input is not reported after a declared move, or if that input cannot be listed.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
