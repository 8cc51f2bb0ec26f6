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
