# Bug 948: outer checksum file of sibling is applied

State: open

Class: broken promise

Cause: Search for checksum files

Known issue: A checksum file above the input that lists another directory's files by absolute paths is applied to input files whose paths end alike, which are then bad files.

Found by a model tester of the fixes. Release 2.0 sorts all files, so it is a regression of the fix of bug 601. With `--max-bad-files` a valid file is omitted with status 0 and a warning; otherwise the job fails, or waits for files that only the other directory has.

## Cause

`ChecksumMatcher::add_outer_entries` (`src/input/checksum_files.cc`) calls `make_paths_relative`, whose `remove_producer_directory` removes leading components until a path names an input file: `/data/raw/2027-03-01/north.csv` becomes `2027-03-01/north.csv`. It does so although the absolute path lies below the checksum file's own directory and exists. The search reaches `/`, so any ancestor's checksum file can do this.

## Tests

- `tests/reproductions/regressions/bug_948_outer_checksum_file_of_sibling_is_applied.py`
