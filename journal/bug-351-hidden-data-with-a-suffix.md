# Bug 351: a hidden data file with the suffix of a description or a backup is skipped

State: fixed

Found by the model that reviewed the [hidden names](checksum-files.md).

## Symptom

`_a.dat.ready`, `_b.json`, `_depot.old/`, `.depot.Berlin`, `.b.dat.part01` and `_started_depot1` were skipped with a notice and status 0.

## Cause

Two signs at once counted as proof of bookkeeping: a hidden name, and the suffix of a description or a backup, or six characters like rsync's. But `.ready` says that the data is complete.

## Fix

A hidden name is skipped only if it is a known program's or an unfinished upload's. Any other that is not empty is a bad file. Hadoop's `.NAME.crc` joined the known names, and the ids of Spark's markers must start with a digit. A suffix that looks like a word or a number is not rsync's.

Uploads stay skipped: to write `.a.dat.tmp` and rename it is what the manual asks of a producer.

## Cost

A `_schema.json` beside the data needs `--exclude`, as `schema.json` does. A few in a hundred of rsync's random suffixes look like a word, so that such an unfinished upload is a bad file until it is renamed.

## Tests

`test_hidden_name_with_the_suffix_of_a_description_or_backup_is_not_skipped` and the new rows of `test_other_hidden_data_is_a_bad_file` had status 0 before.
