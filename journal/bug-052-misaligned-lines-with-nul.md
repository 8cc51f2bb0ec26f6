# Bug 52: misaligned lines with a NUL byte are sorted

State: partly fixed

Known issue: Lines with NUL-padded or binary fields are sorted as misaligned records if their sizes are irregular, or if their size divides the record size and their last field ends with a NUL byte or is binary. Pass `--record-terminator lf`. Conversely, padded records whose last integer is 10 at a constant period are refused as lines; pass `--record-terminator none`.

Known from the journal (K12), and reproduced by a model on 2b3457f.

## Symptom

10,000 CRLF lines of 101 bytes with a NUL-padded field became 10,100 misaligned records.

## Cause

A NUL byte made a file binary, and binary records are not checked for line ends.

## Fix

The regularity of the line ends decides too. A head is lines if its only control character is NUL and 90% of its bytes are in lines of one size, so a short line is found anywhere in the file. It is also lines, whatever its bytes, if it has a line feed at a constant distance that no field of the records can give.

Taking NUL for text was rejected: an integer field with the value 10 would refuse valid records. The first version refused UTF-16 lines of two records, which an existing test accepts; a size that divides the record size or is a multiple of it now counts only if lines end with records.

Records that have other control characters and start aligned remain binary: their last byte may be a field. `--record-terminator` checks those. NUL-padded lines of irregular sizes remain binary too.

The model tester "patterns" found that the second version refused valid records: consecutive integers, and padded text with an integer field of 10. A line feed beside a NUL byte is therefore no line end, and lines with other control characters must be mostly printable. The same tester showed the lines of irregular sizes that remain unchecked.

The model tester "copies" then showed that those two conditions were too wide: they passed lines of 101 bytes with Cyrillic text or a binary UUID, and lines of 200 bytes. The first now applies only to lines that divide the record size, and the second only to a distance that is a multiple of 256. Two more tests failed before that.

The model tester "options" found the price of that: records whose last field is 10 in every second record have the bytes of such lines of 200 bytes, and are refused although 1.2 sorted them. The refusal stays, with an expected failure, because the alternative is a silent wrong result.

No rule is right for all remaining files. Lines of 96 to 104 bytes whose total is a multiple of 100 are, byte for byte, also NUL-padded records of 100 bytes with line feeds in a text field, which must be sorted. Lines of 50 bytes that end with NUL and a line feed are also records with two big-endian integers of 10. Not tried: refusing padded text whose line feeds occur at nearly every offset of a record. That would find the irregular lines that drift, but also refuse records that are nearly all free text.

## Cost

A search for 32 line feeds in each binary head. Files of NUL-padded lines get the check of text, and each later split of a file that resembles them reads its head of 64 KiB. Sorting such files would show it.

## Tests

`tests/integration/test_input_padded_lines.py`: the five cases with misaligned lines got exit status 0 on 1.2; four aligned layouts with line feeds are still sorted. Four cases of valid records failed on the second version. The original script passes. `test_known_padded_lines.py` is an expected failure for lines of irregular sizes.
