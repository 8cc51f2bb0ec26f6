# Bug 25: `--exclude` is ignored through a link, and for named files in an excluded directory

State: fixed

Found by the model tester "input" (find 4), on 2b3457f.

## Symptom

The excluded records were published, with only the notice that the pattern skips nothing.

## Cause

The client resolved the links of an input URL, but not of a pattern. The listing tested only the last components of a named URL.

## Fix

`InputPaths` keeps each input's typed path beside its URL. A pattern that crosses a link in the typed path gets an absolute twin for the URL. An absolute pattern is resolved only as far as it needs to reach an input, since a listing keeps the links below that. An excluded link is sent unresolved, so that the listing skips and records it.

Resolving whole patterns was rejected: `--exclude scans/latest`, the remedy for a link that repeats a directory, would drop the link's target.

`is_input_url_excluded` decides about the directories above an input. For a named file they all count, as after a shell has expanded `scans/*/*.dat`. They cannot all count for a directory, because `--exclude tmp` must not empty `/tmp/scans` (bug 28). There an absolute pattern counts, and a relative one that is above only some of the URLs is refused, since either meaning may be the right one. If a shell expands `scans/*/day` to one directory, a relative pattern above it is ignored, with the notice.

The model tester "patterns" broke the first version twice:

- It skipped `extra.dat` in `--input scans extra.dat --exclude staging` if the working directory lay below one named `staging`, with exit status 0. That was a regression. Above a named file, a relative pattern is now refused if another URL is searched. With named files alone it has no other meaning, and still skips.
- A pattern that matched a link above an input directory was ignored, since the coordinator sees only the target. The client now gives the same refusal as for a directory.

The model tester "copies" noted that a pattern above all typed inputs is refused if a link takes one of them elsewhere, which 1.2 sorted. That refusal stays, and is documented: it names the pattern and the way on.

The model tester "clients2" (find 9, on e733443) showed that a pattern does not match the target of a link below an input directory, although a sentence that came with this fix said so. The sentence was wrong, and is corrected. Matching targets would silently drop input that 1.2 sorts: `--exclude 03-02` beside a link `latest -> 03-02` keeps the link today, and would skip both. A pattern that skips nothing gets a notice.

## Cost

No further storage request. The client resolves two more paths at most for each input without `..`, and compares each pattern with each linked input. A long `--input-list` would show it.

## Tests

In `tests/integration/test_input_patterns.py`: `test_exclude_is_spelled_like_the_input` and `test_input_in_an_excluded_directory_is_skipped` got the excluded records on 1.2, and `test_excluded_link_does_not_exclude_its_target` was refused. `test_pattern_that_may_be_meant_for_a_directory_does_not_skip_a_named_file` and `test_excluded_link_above_an_input_directory_is_not_ignored` failed on the first version. The original script and both of the tester's pass.
