# Bug 29: the window is off on a date without midnight, and with month directories

State: partly fixed

Known issue: If a day directory of the nightly input, such as `2027/03/02`, holds a file that the input URL selects for another night, the script can take that directory for a constant one, and then misses the other nights' late files with status 0, and their copies too if it finds none of their outputs. Keep each file in the directory of its own day.

Found by the model tester "public" (finds 1 and 2), on 2b3457f.

## Symptom

A re-sent file was sorted twice and late files stayed unsorted, with exit 0: in Cairo on the day on which daylight saving time starts, and on the first of a month with URLs such as `scans/2027-04/2027-04-01`.

## Cause

The script validated the date in local time, and took a failure for a URL without a date. It derived the other nights' URLs by replacing only the whole date.

## Fix

The date is validated in UTC. In a URL with the date, directories that start with its year follow it too: `2027`, `2027-04`, `202704`, `2027/04/01` and `year=2027/month=04`. A lone `04` or a month's name does not, since it cannot be told from a constant name; the manual says so.

The model tester "proof" found that the first version missed `month=3` and a URL that ends with `2027/03/10`. Leading zeros now follow tonight's URL. Where that does not show them, as in `2027/10`, the script takes the form without them if it exists.

The model tester "patterns" (find 7) found that `2027/10/2/2027-10-02`, where 2 is a depot, published depot 1's files of the day before. A day directory is now constant if it holds the input of another night in the window. Where it follows the date, another night's input must have a file of that night's outputs, or gives status 4.

The model tester "options" (find 6) found that one file with another date in a real day directory then turned the window off: a late file stayed unsorted and a copy was published, with status 0. The command is now refused if the other nights have outputs only where the directory follows the date. An output URL without a day directory gives no such evidence, nor does one whose leading zeros differ from tonight's, so those cases remain.

## Cost

A constant directory that is named like the night's year or month is taken for a dated one, so the window ends at that year's or month's boundary. Likewise, a real day directory that holds a directory with another night's date is taken for a constant one. A command with a day directory takes up to 18 more dry runs, and one with a constant directory up to 12 more manifest reads. The first night of a depot whose number is the day can be refused; the message gives the remedy.

## Tests

In `tests/integration/test_nightly_window.py`: `test_window_reaches_the_previous_night`. Before the fix, five of its six layouts held a file twice. The sixth has constant names that resemble dates. Both original scripts pass. Five more layouts cover those finds.

`test_depot_number_is_not_taken_for_the_day` in `tests/integration/test_nightly_options.py` found the other depot's records before that repair.

`test_file_with_another_date_in_a_day_directory_is_refused` got status 0 before the refusal, and `test_depot_number_in_input_and_output_urls_is_accepted` has the ordinary case. `test_file_with_another_date_in_a_day_directory_hides_no_late_file` is the expected failure.

The tester's script for find 6 now stops at the refusal.
