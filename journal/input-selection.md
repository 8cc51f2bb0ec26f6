# Input selection and sources

## Problem

Release 1.0 could exit 0 with files missing or doubled. Each case was reproduced on it: a broken link under a glob; an empty S3 object with the name of a prefix; an unfinished output in the input; an output sorted together with a file that it held. Names, directories, POSIX globs and S3 globs had four code paths, each with its own idea of what to skip.

## One walk

`DirectoryReader` presents POSIX and S3 as one tree, and `UrlExpander` holds every rule once. It inspects only selected names and enters no skipped directory. The property test in `test_input_trees.py` has an independent model that predicts acceptance or refusal; 28 seeds of 24 jobs pass on each back end.

On S3, one recursive listing under a glob's literal prefix answers all questions below it. A wildcard in the middle uses a delimiter and a listing for each match, up to 64 matches: beyond that, the requests in succession should cost more than listing everything. That threshold is an estimate.

**Wrong guess: listing the prefix first finds the objects below a marker.** It does on a store that lists both. MinIO lists nothing below the name of an object, with any prefix or delimiter, although GET returns those objects. So the records cannot be found, and the job has to be refused:

| Rule for an empty object without an extension | Result |
|---|---|
| Always refuse | Refuses `READY` flags, and empty files that 1.0 documents as valid |
| Refuse beside a subdirectory | Broke an existing test, whose directory has data files, a subdirectory and `empty` |
| Refuse unless its directory has data files; otherwise report it | Chosen |

A final slash, which normalization used to drop, now travels beside the URL and means a prefix. The URL itself is unchanged, so a job keeps its identity. A nonempty object that hides a prefix inside a listed directory remains undetectable on MinIO.

## What identifies a source

| Option | Fails for |
|---|---|
| URL | A depot that sends `scans.dat` every day; a renamed file |
| URL and version | A file that is sent again, copied or appended to |
| Size and modification time | Different files written within one clock tick |
| A hash of the start, read at the listing | Costs a request for each file, and misses a correction |
| The record checksum of each file, and of its first record | Chosen |

The maps compute record checksums anyway, and those of a file's extents add up whatever the splits are. The checksums of all files add up to the manifest's, which checks the list. The first record tells an appended file from a reused name. A run stores its digests, because a coordinator can adopt it without the map's result.

Sources are copied into each later output instead of being followed by URL, since earlier outputs get deleted. The list costs about 235 bytes a file, and is read whole: with 500,000 files, a late job or a merged read takes seconds instead of milliseconds. A sorted binary index would fix that.

## Late files of a corrected output

Its input URLs are an output and some files, so nothing is ever late there. The output therefore inherits the directories of its earlier outputs. A directory is ignored once it holds none of the sources, or a weekly merge would report today's files in a reused directory as late.

## Exact rules of globs and patterns

As of release 2.0; from `docs/input.md`.

An input URL names a file, a directory (recursive) or a glob. A glob has `*`, `?` or `[...]` within path components, but no `**`. `?` and `[...]` match one UTF-8 character; classes such as `[:alpha:]` have non-ASCII members if the locale `C.UTF-8` is installed. A glob with a final slash matches only directories. On S3, a URL with a final slash is a prefix. A directory with a rangesort manifest is read through the manifest. If another program's `_manifest.json` is taken for a damaged one, pass `--exclude _manifest.json`.

- It is an S3 object named unlike the data: `depot-b` among `*.dat`, or an empty `depot.fr`. MinIO hides the prefix of that name. Empty flags such as `*.done` and `*.ok` pass.: Refused: `--include`
- On a versioned MinIO bucket, it is a deleted object without an extension, and the data has one. Each of its versions hides the prefix.: Refused: `--exclude`
- It starts with the signature of gzip, zstd, LZ4, bzip2, xz, Snappy, zip, 7z, tar, Parquet, ORC, Avro, Arrow or UTF-16. For `*.gz` and `*.zst`, the decompressed content counts.: Bad file: `--include`
- It has an unwritten extent or a hole, like an unfinished upload, other than in the NUL padding of its last record, and no checksum file lists it. On NFS, SMB, Ceph and FUSE, which may hide those, 4 KiB of zeros at its end count too.: Bad file: `--include`

A refusal lists the first 20 files and their total. The start of 16 files is checked before any work.

A pattern of `--exclude` or `--include` matches the end of a path, as typed or with the symbolic links of its input URL resolved. A link below that URL is matched by its own name. One that is absolute, has a scheme or has `..` names a path, as in `--input`. Excluding a link does not exclude its target. A final slash after a wildcard excludes only directories.

| The pattern matches | Result |
|---|---|
| An input URL, the directory in which a glob starts, or anything below | Skipped |
| Any directory above a file that is named in the input | Skipped, but refused if the pattern is relative and the input also has a directory or glob, for which it may be meant |
| A directory further above an input directory or glob | Skipped if the pattern is absolute. Otherwise ignored if that holds for all input URLs, and refused if only for some, as typed or with their links resolved. |
