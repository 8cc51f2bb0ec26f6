# Bug 52: misaligned lines with a NUL byte are sorted

State: fixed

Known from the journal (K12), and reproduced by a model on 2b3457f.

## Symptom

10,000 CRLF lines of 101 bytes with a NUL-padded field became 10,100 misaligned records.

## Cause

A NUL byte made a file binary, and binary records are not checked for line ends.

## Fix

The regularity of the line ends decides too. A head is lines if its only control character is NUL and 90% of its bytes are in lines of one size, so a short line is found anywhere in the file. It is also lines, whatever its bytes, if it has a line feed at a constant distance that no field of the records can give.

Taking NUL for text was rejected: an integer field with the value 10 would refuse valid records. The first version refused UTF-16 lines of two records, which an existing test accepts; a size that divides the record size or is a multiple of it now counts only if lines end with records.

Records that have other control characters and start aligned remain binary: their last byte may be a field. `--record-terminator` checks those. NUL-padded lines of irregular sizes remain binary too.

## Cost

A search for 32 line feeds in each binary head. Files of NUL-padded lines get the check of text, and each later split of a file that resembles them reads its head of 64 KiB. Sorting such files would show it.

## Tests

`tests/integration/test_input_padded_lines.py`: the five cases with misaligned lines got exit status 0 on 1.2; four aligned layouts with line feeds are still sorted. The original script passes.
