# Bug 503: acknowledged missed night hides late file

State: open

Class: wrong answer

Cause: Acknowledgements and pending files

Known issue: After a missed night, an unlisted directory or an absent file is acknowledged, files that arrive there later are neither sorted nor reported, and the night is `complete`.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_503_acknowledged_missed_night_hides_late_file.py`
- `tests/reproductions/dataset-leads/bug_503_acknowledged_absent_file_hides_its_delivery.py`
- `tests/reproductions/dataset-leads/bug_503_acknowledged_night_hides_later_delivery.py`
