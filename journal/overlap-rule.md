# One overlap rule

## Problem

Release 1.3 compared the first 16 records of two files, after filler a few more, and the last 16. It sorted a copy that had changed at both ends or was reordered (bug 53), and refused distinct files that shared a header of 9 records (bug 121). Each repair had added a case.

## Rule

Two files overlap if most distinct records of one occur in the other. A digest has three samples that estimate this. All merge across splits, independently of the division.

- The **sketch**: the 64 smallest distinct hashes. It decides by itself if at least 16, and half of the comparable ones, are shared. It gives too few comparable hashes beyond a size ratio of 3.
- **Segment hashes**: the smallest hash in each of 8 segments for each doubling of the index. Most of the smaller file's last 15 must agree. This finds a grown or cut copy at any ratio.
- The checksum of the **last 16 records**, as in 1.3, for a copy that grew at its start.

The last two count only if the sketch does not show that most records differ.

## Options

The proposal had prefix checksums instead of segment hashes, and a minimum of 16 shared records everywhere. They were not built, because by construction they lose copies that 1.3 refused: one corrected record spoils every later prefix, a prepended record spoils all, and a copy cut to under 24 records is too short. A minimum survives a correction and a small shift. Below index 16 a segment is one record, and so is the first of each doubling. The digests of 1.2 and 1.3 are therefore a subset of today's, and one function compares both with no read of an old source.

The price of keeping 1.3's short copies is that a file which is mostly header is still refused.

Suffix samples at any ratio were rejected: a stream's end is unknown while it is read.

`overlap_benchmark`, 20,000 pairs of each kind, originals of 512 to 2,048 records. The second column is the same code on the digests of 1.3.

| Copies | Refused, % | 1.3's digests |
|---|---|---|
| Appended to 1.01, 2, 10, 100 times; prepended to 2, 10 times | 100 | 100 |
| Cut to 2, 15, 23, 40 records; cut at both ends to 30 | 100 | 100 |
| Grown 10 times, after 1 or 7 new records | 100 | 100 |
| Grown 10 times, 1%, 10%, 25% corrected | 100, 99.8, **79.6** | 100, 100, 98.1 |
| Reordered, 10%, 25% corrected | 100 | 0 |
| In the middle of 2, 3, 4, 8 times | 100, 94.5, 54.3, 0.5 | 0 |
| Doubled after 100, 5,000 filler records | 100 | 100, 0 |

| Distinct files | Refused, % | 1.3's digests |
|---|---|---|
| Header of 15, with 5, 15, 30 own records | 100, 0, 0 | 100 |
| 5,000 filler records | 0 | 0 |
| Common first 10%, 25%, 40% | 0, 0, 4.3 | 100 |
| Common last 10%, 25% | 0.1, 5.1 | 100 |
| 10%, 25% shared in any order | 0, **0.035** | 0 |
| Drawn from 5 to 20 values; from 0.3 to 10 values for each record | 0.16, 0 | 10.1, 0 |

The bold figures are losses against 1.3. The first could be closed by trusting a head with scattered differences, which is also what a header with a date looks like. The rates are for one pair: a job in which all files share 25% of their records has many pairs.

## What was wrong at first

- Sets of distinct records make two files of 1-byte records overlap. A sketch entry therefore has a bit for repetition, and a repeated record is no evidence.
- The first version still refused 61% of the pairs drawn from 5 to 20 values, by their short segments. A hash that returns after the head no longer counts.
- It found only 77% of the copies that grew 10 times after 7 new records. Heads that agree at other positions now count, since a common header is aligned.
- The coordinator took 1,390 bytes for each file of 16 records, against a limit of 1,024. Such a file now keeps no sketch, since its head has all its records, and a map finishes the digests of whole files: 964 bytes.

## Index

Each sample is a key. A filter of 2 bytes for each key drops those that occur once, and the others are sorted. A source is compared with the earlier ones that share a rare key. Of a key that over 64 have, only 4 are compared, those with the fewest samples. A true copy also shares rare keys, so the bound refuses nothing, unlike 1.3's limit of 256.

| Files, records each | Seconds | With a common header and filler | Peak RSS with the digests |
|---|---|---|---|
| 200,000, 1,000 | 5.4 | 5.3 | 0.45 GB |
| 1,400,000, 1,000 | 93 | 62 | 3.2 GB |

These are single runs on a machine with a load of about 40 on 32 cores. The growth is more than linear because 32-bit keys begin to collide.

## Cost

Sketch and segments order hashes by the same 32 bits, so one comparison for each record shows that it changes neither. Instructions for each 100-byte record in the digest, by callgrind with g++ 12 -O3:

| Records in a file | 1.3 | Now | Share of a map's 1,292 |
|---|---|---|---|
| 2,000,000 | 135.3 | 134.0 | −0.1% |
| 20,000 | 135.6 | 140.4 | 0.4% |
| 1,000 | 141.7 | 199.3 | 4.5% |

The target of 1% is missed below about 10,000 records, where filling the sketch costs 60,000 instructions for each file. The 1,292 are those of a whole worker of 1.3 that prepared 40 MB.

A file of 300 records takes 3.1 KB on the coordinator (1.3: 1.1 KB), and 950 bytes in an input list (440). The samples of a million records are 1.7 times as large. A list of over 300,000 sources keeps only 1.3's samples, so that a month of 1.4 million still fits in its readers' limit.

## Copies of a dataset's ranges

A job's maps summarize the ranges in its input. A dataset's ranges are in no later job, and a manifest has no samples. Reducers could compute them, at 700 bytes for each range in the log. Instead the first sync that needs them reads 64 KiB of each range, treats that as a source, and caches it in `_dataset`. With the manifest's checksum, that finds an equal, cut or grown copy, also after filler. A large range that grew at its start is not found, as in 1.3.

## Files beside an earlier output

With the check only after the maps, a job silently sorted a copy of a source of release 1.0, and one of a source of an output that it read in part: the maps have no digest of either. Release 1.3 had refused both in the listing. For those two kinds of sources, the listing again compares the first 64 KiB of each file. It does not for the others, because a file that starts with a reference block would look like a copy. A file that still has a source's version is refused unread.

## Rates for shared records, and sources without samples

As of release 2.0; from `docs/input.md`.

- Shares 10% or 25% of the records, in any order: 0.01%, 0.5% at most
- Shares its first 10%, 25% or 40%: 0%, 0%, 4%
- Shares its last 10% or 25%: 0.1%, 5%

Sources that releases 1.1 to 1.3 sorted or mapped, and those of an output with over 300,000, have samples only of their first and last records. They overlap a file with the same start or end, such as a header of 9 records; for release 1.1, of one record. Release 1.0 recorded no checksums. A read matches its sources by size and ETag, or by size, URL and modification time. A job compares the starts of those that are unchanged, and refuses a file with the name, or the size and time, of another. Adoption reads the sources of 1.0 and 1.1 to complete their samples.
