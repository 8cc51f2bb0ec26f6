# Bug 671: packet loss reruns intact maps

State: open

Class: broken promise

Cause: Health rules for workers

Known issue: Equal packet loss or congestion on all links is blamed on single workers, and most maps run again.

Found in release 2.0 by the model tester "core-leads". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

## Tests

- `tests/reproductions/core-leads/bug_671_packet_loss_reruns_intact_maps.py`
