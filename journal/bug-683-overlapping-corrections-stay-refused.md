# Bug 683: overlapping corrections stay refused

State: open

Class: hang

Cause: Blocked partitions

Known issue: Two corrections whose new contents overlap stay refused, as do some whose source's last copy in another partition is gone.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
