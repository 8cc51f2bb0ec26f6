# Bug 52: misaligned lines with a NUL byte are sorted

State: continued

What release 2.0 left of it is [bug 629](bug-629-default-record-size-joins-shorter-records.md) and [bug 723](bug-723-regular-valid-files-are-refused.md) and [bug 794](bug-794-wrong-record-size-is-accepted.md).

Known from the journal (K12), and reproduced by a model on 2b3457f.

## Symptom

10,000 CRLF lines of 101 bytes with a NUL-padded field became 10,100 misaligned records.

## Cause

A NUL byte made a file binary, and binary records are not checked for line ends.

## Fix

The regularity of the line ends decides too. A head is lines if its only control character is NUL and 90% of its bytes are in lines of one size, so a short line is found anywhere in the file. It is also lines, whatever its bytes, if it has a line feed at a constant distance that no field of the records can give.

Taking NUL for text was rejected: an integer field with the value 10 would refuse valid records. The first version refused UTF-16 lines of two records, which an existing test accepts; a size that divides the record size or is a multiple of it now counts only if lines end with records.

Records that have other control characters and start aligned remain binary: their last byte may be a field. `--record-terminator` checks those.

The model tester "patterns" found that the second version refused valid records: consecutive integers, and padded text with an integer field of 10. A line feed beside a NUL byte is therefore no line end, and lines with other control characters must be mostly printable. The same tester showed the lines of irregular sizes that remain unchecked.

The model tester "copies" then showed that those two conditions were too wide: they passed lines of 101 bytes with Cyrillic text or a binary UUID, and lines of 200 bytes. The first now applies only to lines that divide the record size, and the second only to a distance that is a multiple of 256. Two more tests failed before that.

The model tester "options" found the price of that: records whose last field is 10 in every second record have the bytes of such lines of 200 bytes, and are refused although 1.2 sorted them. The refusal stays, with an expected failure, because the alternative is a silent wrong result.

Irregular lines, such as a mix of LF and CRLF, are recognized by their padding. It ends at a few offsets of whichever unit is real, so a head is lines if it has less than half as many such offsets in its lines as in its records. Records with line feeds in a free text field have few offsets in a record, and are sorted. Refusing padded text whose line feeds occur at nearly every offset of a record was rejected: it misses lines that do not drift, and refuses records that are nearly all free text.

No rule is right for all remaining files. Irregular lines with a binary field are, byte for byte, also binary records with some bytes of 10. Lines of 50 bytes that end with NUL and a line feed are also records with two big-endian integers of 10.

The model tester "paths3" (find 3) showed that this refused records with three or more line ends at constant offsets. A line feed at one offset of every record now exempts a head; `test_padded_records_with_several_line_ends_at_constant_offsets_are_sorted` failed before. Exempting a head whose padding ends at one offset of every record was tried and undone: the model tester "input5" (find 1) showed that with long records and many fields this happens by chance, and misaligned lines were sorted. `test_misaligned_lines_of_many_padded_fields_are_refused` failed with that rule.

### What has no fix

| Bytes | As records of 100 bytes (sort) | As lines (refuse) | Result |
|---|---|---|---|
| Padded text, and an integer that is 10 in every second record | A last field with two values | Lines of 200 bytes with two padded fields | Refused |
| 49 bytes of padded text and a line feed, repeated | Two fields with an integer of 10 each | Lines of 50 bytes | Sorted |
| Irregular lines with a binary field | Binary records with some bytes of 10 | Those lines | Sorted |
| Variable text, a line feed, a padded field and spaces | An address with a postcode | Irregular lines that start with that field | Refused |

`tests/known_bugs/test_known_padded_lines.py` has the first three, and asserts for the first two that both readings have the same bytes.

## Cost

A search for 32 line feeds in each binary head, and one more pass over a head of padded text. Files of NUL-padded lines get the check of text, and each later split of a file that resembles them reads its head of 64 KiB. Sorting such files would show it.

## Tests

`tests/integration/test_input_padded_lines.py`: the five cases with misaligned lines got exit status 0 on 1.2; four aligned layouts with line feeds are still sorted. Four cases of valid records failed on the second version. The original script passes. `test_padded_records_of_several_tagged_lines_are_sorted` is an expected failure. The three cases of `test_padded_lines_of_irregular_sizes_are_refused` got exit status 0 on 6491d93; `test_records_with_line_feeds_in_a_padded_text_field_are_sorted` is their ordinary case.

## What closed it

The [framing test](framing-test.md) replaced the rules for a period of line feeds and for the alignment of padding. It refuses irregular lines with a binary field, and sorts the records of several tagged lines; both were expected failures, and are now in `test_input_padded_lines.py`.

Three pairs remain indistinguishable: the first two rows of the table above, and binary lines of which a later one is short, which are also binary records whose last byte varies. Refusing the second row would refuse records with two integers of 10, and checking the last byte of all binary records would refuse valid files only after their maps. A checksum file does not help, since these files are intact. The manual requires `--record-terminator`; see the last two tests of `tests/integration/test_input_requirements.py`. For the second row the declaration is the right `--record-size`.

## Independent review

By a model that did not write the above. It refuted the second row. The bytes are equal, but refusing is a safe default, as it already is for the first row: lines of 50 bytes with the default `--record-size` are far likelier than two integers that are 10 in every record. They are now refused, and both declarations sort them (`test_record_terminator_accepts_records_with_the_bytes_of_shorter_lines`, status 0 before). That test replaces the expected failure that had been dropped.

For a later short line among binary ones, checking every last byte would refuse any file whose last field starts with the value 10, and the misreading needs a second error that restores the file's size. Verdict: the requirement stands for that case, and for binary records whose true size is a divisor or a multiple of the given one.
