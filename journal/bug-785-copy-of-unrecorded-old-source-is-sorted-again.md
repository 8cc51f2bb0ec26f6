# Bug 785: copy of unrecorded old source is sorted again

State: open

Class: wrong answer

Cause: Earlier releases

Known issue: A copy is sorted again if its original was an absent source of 1.0 at the adoption, or a late copy that 1.2 left to a night that was deleted before it.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
