# Bug 29: the window is off on a date without midnight, and with month directories

State: fixed

Found by the model tester "public" (finds 1 and 2), on 2b3457f.

## Symptom

A re-sent file was sorted twice and late files stayed unsorted, with exit 0: in Cairo on the day on which daylight saving time starts, and on the first of a month with URLs such as `scans/2027-04/2027-04-01`.

## Cause

The script validated the date in local time, and took a failure for a URL without a date. It derived the other nights' URLs by replacing only the whole date.

## Fix

The date is validated in UTC. In a URL with the date, directories that start with its year follow it too: `2027`, `2027-04`, `202704`, `2027/04/01` and `year=2027/month=04`. A lone `04` or a month's name does not, since it cannot be told from a constant name; the manual says so.

The model tester "proof" found that the first version missed `month=3` and a URL that ends with `2027/03/10`. Leading zeros now follow tonight's URL. Where that does not show them, as in `2027/10`, the script takes the form without them if it exists.

The model tester "patterns" (find 7) found that `2027/10/2/2027-10-02`, where 2 is a depot, published depot 1's files of the day before. A day directory is now constant if it holds the input of another night in the window. Where it follows the date, another night's input must have a file of that night's outputs, or gives status 4.

The model tester "options" (find 6) found that one file with another date in a real day directory then turned the window off: a late file stayed unsorted and a copy was published, with status 0. The model tester "operator2" (find 8) showed that the first repair missed directories without leading zeros. The evidence is now ranked, with and without leading zeros:

1. Another night's manifest names the constant directory as its input: constant.
2. That directory has no input of another night: it follows the date.
3. Another night's manifest names its own day's directory, and the output URL has no day directory, so that the output is of this series: it follows the date.
4. Other days' directories have input or outputs: refused. Otherwise constant.

Its finds 13 and 14 were regressions of the refusal: with `--prepare` every input seemed to have files, and an excluded or empty file counted as input. The probes now omit that option, and need records. They also ignore an absent mount, which blocked tonight's job (find 15). The check for another series took a failed dry run, as without workers, for a pass (find 18); it now needs the manifest's input or two successful dry runs. Nights that are 28 or more days away are no evidence, since both forms can then be equal (find 19; `test_same_day_of_last_month_does_not_make_a_day_directory_constant`).

Rule 2 cannot tell the first night of depot 2, on the second of a month, from a day directory: `2027/10/1/2027-10-01` beside `2027/10/2/2027-10-02` is the same tree in both layouts. It takes the day, so the other depot is checked like a preceding night.

## Cost

A constant directory that is named like the night's year or month is taken for a dated one, so the window ends at that year's or month's boundary. A command with a day directory takes up to 12 more manifest reads and 12 dry runs, and twice as many if it holds another night's input. `ranges --json` has the new member `first_input_url`. The first night of a depot whose number is the day can be refused; the message gives the remedy.

## Tests

In `tests/integration/test_nightly_window.py`: `test_window_reaches_the_previous_night`. Before the fix, five of its six layouts held a file twice. The sixth has constant names that resemble dates. Both original scripts pass. Five more layouts cover those finds.

`test_depot_number_is_not_taken_for_the_day` in `tests/integration/test_nightly_options.py` found the other depot's records before that repair.

`test_file_with_another_date_in_a_day_directory_hides_no_other_night` got status 0 with missing files in three of its four layouts before the last change. `test_depot_number_in_input_and_output_urls_is_accepted` has the ordinary case. `test_day_directory_with_an_excluded_file_of_another_date_is_prepared_and_sorted` was refused before. Finds 15 and 18 have `test_absent_input_mount_of_last_month_does_not_prevent_a_night_in_a_day_directory` and `test_input_of_another_series_is_not_sorted_if_its_dry_runs_fail`.

The testers' scripts for finds 6 and 8 stop at the refusal.
