# The coordinator's memory with many input files

## Problem

With 500,000 small files, the coordinator peaked at 1,370 MiB, against a goal of 512. Its resident size, sampled every 50 ms, with URLs of about 105 characters:

| Moment | Before, MiB | After, MiB |
|---|---|---|
| Listing at the submission | 290 | 290 |
| Job logged | 618 | 210 |
| Commit's listing | 1,086 | 387 |
| Input list written | 1,370 | 444 |
| Repeated submission of the finished job | 1,366 | 453 |

An `InputFile` message with its two strings takes about 370 bytes, so each copy of the list was 185 MB. The scheduler, the log's replica, the record in transit, each output operation, the commit's listing and the input list each had one.

## Options

| Option | Estimate |
|---|---|
| Share or move the copies | Two stay, in the scheduler and the log: 370 MB before any listing |
| Keep only the log's copy serialized | One copy plus the commit's listing still exceeds 512 MiB |
| Strip the directory from each URL | 44 MB a copy, and no gain if each file has its own directory |
| LZ4 blocks of 128 serialized files | Chosen: a few tens of bytes per file, and it needs no change for new fields |

All readers go through the list in order, or one split at a time, so one decoded block suffices. Later versions of single files are in a map beside the blocks.

The rest came with the same change, and was not measured alone. The input list's buffer is reserved instead of doubled. A finished job's list is packed before the input is listed. `malloc_trim` runs before background work, because glibc keeps what a listing thread freed in that thread's arena.

What remains is the listing itself (290 MiB) and the input list as one string (145 MB). The digests are still messages, at 28 MB a copy.
