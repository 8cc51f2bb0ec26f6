# Decoders for lines, CSV, TSV and JSON Lines

## Problem

The sort takes rows (`src/sort/row.h`), and users have text. `src/text` converts one to the other. [Text jobs](text-jobs.md) connects it to commands.

A sort of 2 GB may take half of the CPU time of DuckDB (63 s for CSV, 46 s for JSON Lines) and of GNU sort (18 s for lines). That leaves about 16, 11.5 and 4.5 CPU s per GB for everything. One CSV file must use all workers, although a quoted field may contain text that looks like records.

## Structure

`PartDecoder` finds line feeds, carries a record across chunks, and applies the limit, for all formats. A `RecordParser` gets whole lines, and says whether the record has ended. So no parser has a state in the middle of a line, where other engines' boundary bugs are (between CR and LF, or two quotes). The price is a second pass with `memchr`.

## Speed

CPU s per GB, g++ 12 `-O3`, Xeon at 2.8 GHz, three runs. The load average was 35 to 55 on 32 cores, and single runs differ by up to 80%.

`text_benchmark`, which includes writing the rows:

| Format | Record bytes | Whole line | One text field | int, float, timestamp |
|---|---|---|---|---|
| Lines | 95 | 0.82, 0.90, 0.92 | 1.11, 1.13, 1.49 | 3.63, 3.92, 4.92 |
| CSV | 95 | | 1.28, 1.39, 1.68 | 3.48, 3.59, 4.18 |
| CSV, all quoted, two lines | 118 | | 1.41, 1.53, 1.87 | 3.78, 3.78, 4.57 |
| JSON Lines | 154 | | 1.98, 2.00, 2.17 | 3.61, 3.89, 4.00 |

A typed field costs about 70 ns more than text, which puts those keys at 200 to 290 MB/s. `sort::append_key_field` is the first entry of the profile: it appends single bytes to a string, and copies each number's digits. [Text jobs](text-jobs.md#speed) has the fix.

The CSV scanner, with one text field:

| Search for delimiters, quotes and CRs | Plain | Quoted |
|---|---|---|
| Byte by byte | 2.00, 2.26, 3.11 | 1.95, 3.03, 3.52 |
| SSE2, a mask for 16 bytes | 1.41, 1.62, 1.80 | 2.13, 2.22, 2.28 |
| SSE2, a mask for 64 bytes (chosen) | 1.28, 1.39, 1.68 | 1.41, 1.53, 1.87 |

The parity of quotes (a prefix XOR) was not tried: `12" box` in an unquoted field breaks it.

JSON libraries, with empty handlers, on other records of about 170 bytes:

| Library | CPU s per GB | Notes |
|---|---|---|
| Boost.JSON 1.81, `basic_parser` (chosen) | 1.98, 2.00, 2.00 | Checks UTF-8, limits the depth, gives each number's text, copies nothing. Boost is already required. |
| RapidJSON 1.1, in a copy | 1.44, 2.48, 2.54 | Refuses `1e400`, even as text. Needs another package. |
| The same, checking UTF-8 | 1.65, 3.39, 3.42 | |
| RapidJSON, `MemoryStream` | 4.19, 4.30, 4.32 | |
| nlohmann, `accept` | 9.24, 14.81, 14.84 | The tests' reference |

The plan named RapidJSON, which is no faster once it checks UTF-8. Debian's simdjson does not link statically. Boost.JSON refuses what Python writes or accepts beyond interoperable JSON: `NaN`, `Infinity`, lone surrogates, and exponents above about 2^31. Such records are bad records.

## Dividing a file

| Option | Result |
|---|---|
| One task scans the file for boundaries first | Reads everything twice, once serially |
| Each map decodes under both quotings | Twice the work on usual files |
| Guess each start, and confirm by induction (chosen) | One read, plus 128 KiB on each side of a boundary |

After a line feed the scanner has only two states. `guess_record_start` runs both, and returns the first offset at which both end a record: that is certain. Otherwise, after 64 KiB, it takes the reading in which most records are valid and fewer are malformed. `confirm_parts` trusts neither.

A part's errors are data in its summary, since a wrong start finds errors in a valid file. They become a failure, with the file's line number, only when the part is confirmed.

Files of 100 MB; sizes of quoted fields have a Pareto distribution, up to 9 MB. All results equalled the undivided file's.

| File | Wrong guesses in 2,000 | Retries of 100 parts | Rounds |
|---|---|---|---|
| No quotes | 0 | 0 | 1 |
| An inch mark ends 1 record in 500 | 0 | 0 | 1 |
| Notes of many lines | 0 | 0 | 1 |
| Each record holds CSV with the same columns | 835 | 39 | 9 |

Wrong guesses on the way:

- The first score was valid minus malformed records. A field that holds CSV gives the wrong reading more valid records, so even short fields misled it.
- I expected one round of retries, because a wrong reading soon meets the right one. If the closing quote starts a line they never meet, and a test took 34 rounds for 34 parts. The work stays linear, since earlier attempts are kept, but consecutive wrong guesses are repaired in sequence. A larger `evidence_bytes` avoids them.

## Choices where the formats are silent

`src/text/text_format.h` has the rules.

| Choice | Reason |
|---|---|
| TSV has CSV's quoting | Spreadsheets, R and Python write it so. Without it, quoted keys would silently sort wrongly; with it, most unquoted files work and the rest fail. |
| A record with another field count is bad | An unquoted comma would otherwise shift the key |
| A number is a name if there is a header | With a forgotten `--no-header`, a position would take the first record for the header |
| In lines, an empty or missing text field is first, and not null | As in POSIX sort |
| A byte order mark is removed from lines too | GNU sort misplaces that line. This and the refusal of UTF-16 are the differences from it for whole lines. |
| `line` names the whole line | For `line:desc` and `line:int` |
| A repeated member on a key's path is bad | Readers disagree on which one counts |
| A JSON array is a record only if a path starts with an index | A whole JSON file on one line would be one record with a null key |
| A record over the limit is never skipped | After an unclosed quote, the next record cannot be found |
| Rows of only delimiters, total rows and repeated headers are records | They are valid, and nothing is lost. A typed key refuses their text. |

An opening quote that is not closed, within the limit, makes one bad record of all lines up to the next quote or the file's end. `--max-bad-records` never leaves out such a record.

## Checks outside the test suite

- csv-spectrum: 11 of 12 files give the expected values. The expectation of `location_coordinates` has another telephone number than its CSV file; our values equal those of Python's `csv`.
- Python's `csv`, 18,519 random records: the same records and values, and the same files refused as with `strict=True` and a check of the field count.
- Python's `json`, 100,000 records, a quarter of them damaged: equal, except for 72 with lone surrogates and 169 with exponents of nine digits or more.
- 97 variants of a CSV and a JSON Lines file, as Windows and spreadsheets save them: each gives its own values, or an error with the line and the cause. They showed that a line of spaces was a bad record; it is now skipped.
