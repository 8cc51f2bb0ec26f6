# Checksum files, hidden names and descriptions

## Problem

Release 1.3 gave status 0 in these cases: a `*.sha256` file of 100 bytes was sorted as a record, data below `_day=1/` was skipped, and a bit changed in a zstd frame whose checksum was in the seek table. Bugs 23, 49, 50, 51 and 58 needed a fact that only the producer has.

## Hashing a divided file

| Option | Why not |
|---|---|
| Do not divide a listed file | One worker would sort and store all of it. |
| Hash on the coordinator | All input would pass through one host. |
| A new stage of tasks | It needs its own log records, adoption after a takeover, bad files and preparation. |
| **The map of the first part reads the whole file first** | Chosen. Its result is logged like any other. |

The expected hashes are part of that split's version hash, so a checksum file that arrives after a preparation repeats one map for each file, and stores no run. The seal compares the ordered checksum of the hashed read with that of all parts. The price is one long map, which the straggler rules take for a slow one, so it gets a backup attempt. For one cached file of 2 GB in 64 maps on four workers, the map phase took 1.1 s without a checksum file, 2.6 s with SHA-256, and 5.9 s with MD5 too (one run each, `-O1`, a busy machine).

## Finding checksum files

Listing the whole directory of a named file or a glob would cost 10,000 requests in a flat bucket of ten million keys. So the search at first took only the names with the glob's prefix, `SHA` and `MD5`; [bug 350](bug-350-checksum-file-beside-a-glob.md) changed that. A listing reads every checksum file, so one for each directory is cheaper than one for each file.

A producer's paths are shortened by one prefix for the whole checksum file. Trying each path's suffixes alone would give a present `a.dat` the hash of a missing `b/a.dat`.

`--include '*'` does not make a checksum file data, since users pass it for signatures.

## Seek tables

A stream meets its table last, and may have millions of frames. Both sides therefore fold their checksums into one value. A part of a divided file starts from the table's value for its first frame, and compares at its last. No further request is needed, and concatenated seekable files work. The error cannot name the frame.

## Hidden names

| Rule for an unknown hidden name | Fault |
|---|---|
| Skip, as 1.3 did | Drops data with status 0 |
| Sort | `.a.dat` is how some programs name an unfinished upload |
| Refuse the job | One stray file blocks every night |
| **Bad file** | Chosen: it fails a job, waits in a preparation, and is pending in a dataset |

A file is skipped only if it is empty, has a known program's name, or has two signs at once: a hidden name, and the suffix of an upload, a backup or a description. `_KEY=VALUE` is sorted, as Spark reads it. Descriptions are bad files for the same reason.

Not verified: Hadoop's `.crc` files, which are skipped, and checksums in an object's metadata.

## Independent review

A model that did not write this code ran 156 inputs through it and through release 1.3, with the files of `sha256sum`, `shasum`, `openssl`, `rhash`, `cksum`, `md5deep` and `gpg`, and with imitations of the Windows tools. These gave status 0 with wrong records:

| Input | Rule now |
|---|---|
| A cut file that `.a.dat.sha256` or `_checksums.sha256` lists | A checksum file's name precedes the patterns of rsync and of descriptions. |
| A cut file beside an empty checksum file, or beside one whose paths were misread and so outside a glob | A checksum file that is named for input files must list an existing file. |
| A cut file that a valid line lists, if `--max-bad-files` omitted the checksum file for another line | Valid lines always count. |
| `sha256sums.txt` or `checksums.sha256` beside `scans-*.dat` | The search takes those of the whole directory. |
| `hashes.txt`, `a.b3` or `delivery.trg` with lines of the record size | A file that names a file beside it is a description. No list of names would have ended. |
| Data below `_batch.ready/` or `.depot.Berlin/` | The names of descriptions and of rsync apply only to files. |
| `verify --input` with a contradicting checksum file | It hashes the listed files, each in one task. |
| A night of which only the checksum file had arrived | It is refused, and reported as missed. |

The lookup of names costs up to four requests for a file of text records that has words such as `a.b`, and none for binary records. A translated `certutil`, `Format-List` and CSV were refused; one rule, the only hash in the text, reads them all. So were the dot files of an upload account's home directory, which 1.3 skipped.

Left as they are, each with an error: binary and base64 hashes, and the formats of `shasum -U`, `rhash --sfv`, `md5deep -z` and `gpg --print-md`. Two that gave no error became [bug 350](bug-350-checksum-file-beside-a-glob.md) and [bug 351](bug-351-hidden-data-with-a-suffix.md).

## Exact rules of the search

As of release 2.0; from `docs/input.md`.

Each listed file is opened by name, and its stored bytes are hashed. One that is missing or differs is a bad file, and so is a checksum file with an invalid line, or one that is named for input files and lists no existing file. `--require-checksums` makes every unlisted file bad too; pass it if the checksum file may arrive after its data.

- Formats: Those of `sha256sum` with any options, BSD, OpenSSL, `certutil` and `Get-FileHash`, in UTF-8 or UTF-16. `NAME.sha256` may be any text with exactly one hexadecimal hash. A signature is not checked.
- Paths: Relative to the checksum file. A producer's own directory, as in `/export/a.dat`, is removed. The only hash in `NAME.sha256` may stand for `NAME`. Files that the input does not select are ignored.
- Search: In the input, beside each named file, and in each directory that a glob passes, if listing is permitted. `NAME.md5` beside an unselected `NAME` is not read. `--exclude` skips one.
- Cost: A file that several maps share is read once more, by one of them. On S3, each search takes a request for every 1,000 names in the directory, so give each night its own.
