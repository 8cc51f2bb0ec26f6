# Sanitizers, the one-definition rule and CI time

## Problem

Three more builds (two sanitizers and the fuzzers) had to fit in CI beside clang-tidy, which took 46 CPU minutes. Two libraries had also once defined the same class name and linked without a message.

## Compile time

Every file compiled {fmt}'s formatting engine again, because Debian has no static libfmt. CPU seconds for one file, one run each on a busy machine:

| File | Flags | Header-only | Compiled once |
|---|---|---|---|
| `dispatcher.cc` | `-O3` | 12.0 | 6.4 |
| `dispatcher.cc` | `-O1`, ASan and UBSan | 26.1 | 8.6 |
| `s3_upload.cc` | `-O3` | 10.0 | 4.5 |
| `s3_upload.cc` | `-O1`, ASan and UBSan | 19.8 | 8.3 |

`-Og` saved nothing more on the first file and 40% on the second; the sanitizer builds keep `-O1`. `bugprone-reserved-identifier` took 13% of clang-tidy's time on `dispatcher.cc` and is off. The linters then took 39 CPU minutes.

## One-definition rule

GCC compares types across files only during link-time optimization. Optimizing every test program at link time would be slow, so the libraries are fat objects, programs link with `-fno-lto`, and one partial link (`-r -flto -Werror=odr`) does the comparison. It reported a planted pair of structures, and by accident a stale object file after a header changed mid-build.

## Sanitizer findings

The whole suite showed no defect under AddressSanitizer, UndefinedBehaviorSanitizer or ThreadSanitizer. The only suppressions are for the reference count of `absl::Status`. AddressSanitizer cannot see an overflow between parts of one mapped buffer; the fuzzers pass exactly sized heap buffers for that.

## Amazon S3

The client was compared with the API reference and has not run against Amazon. The differences from MinIO that needed code or a test: throttling by the key service can arrive as HTTP 400, a new bucket can answer 307, a wrong region answers 301, a completion's reply is padded with whitespace, and every chunk of a streamed body but the last needs 8 KiB.

## Cost of the input and output checks

Release 1.1 added content digests, the terminator check, block checksums, version pinning and a stricter listing. They may cost 2% of a job. `bench/run.py all-cores --repeats 14` compared `6ff7e5a`, which has them and no speed work, with 1.0 (`cf90d87`): 20 GB in tmpfs on 32 workers, on an otherwise idle 32-vCPU machine. Ratios are geometric means over the 14 alternating pairs, with their standard errors.

| Input | 1.0: wall s, CPU s/GB | With checks | Wall ratio | CPU ratio |
|---|---|---|---|---|
| Scan events | 4.14 (worst 4.57), 6.26 | 4.08 (4.57), 6.14 | 0.994 ± 0.010 | 0.993 ± 0.010 |
| Lines that end in CRLF | 4.37 (4.76), 7.20 | 4.39 (4.68), 7.26 | 1.002 ± 0.009 | 1.001 ± 0.009 |

Two standard errors above each ratio is 1.014 for scan events and 1.020 for lines. The failure handling was rewritten between the two commits, so a profile attributes the cost independently; the machine has no instruction counters. On lines, of 29,300 samples:

| Functions | 1.0 | With checks |
|---|---|---|
| Record hashes and order check; with the checks, also the ordered digest | 2,075 | 1,980 |
| Terminator check (`memchr`) | 0 | 244 |
| Block checksums | 0 | 156 |

The sum is 1.0% of the job. The checks are cheap because each reads bytes that the record hash has just loaded, and the order check now shares that loop.
