# The S3 client

## Problem

On 2-core hosts that also run MinIO, the store alone used 75 to 98% of the CPU. Every cycle per byte, in the client or the server, therefore lengthens the job. Buffers must also fit in `--memory`.

## Library

Debian has no AWS SDK for C++, and its libcurl does not link statically. The client is blocking sockets, OpenSSL, Beast's parser and pugixml. A body with a `Content-Length` bypasses the parser and is received into the sort buffer; a part is sent from the buffer that the merge filled.

The blocking TLS loop was later replaced by the non-blocking streams that the cluster's own connections use. That cost nothing. Over loopback HTTPS to one MinIO on 32 cores (`generate`, `sort` and `read` of 3 GB; three alternating runs of the commits before and after), the sort took 2.14, 2.23 and 2.16 s before and 2.17, 2.14 and 2.19 s after, with 17.9 to 18.4 and 17.8 to 18.0 CPU seconds in the client.

## Integrity of uploads

| Option | Cost per GB, on each side | Decision |
|---|---|---|
| Signed payload (SHA-256) | 0.65 s (`openssl speed`, one run) | Not built |
| `Content-MD5` | 1.6 s (same method) | Not built |
| Unsigned payload alone | None | Not built: a bit flipped in transit would be published |
| Unsigned payload with a signed CRC32 header | Not measured alone | Chosen; a test flips a bit, and MinIO rejects the part |

CPU seconds for `generate` of 2 GB in 32 files; one MinIO on tmpfs, loopback HTTP, three alternating runs on a busy 32-core machine:

| Target | Client, with record generation | Server |
|---|---|---|
| tmpfs directory | 2.26, 2.74, 2.56 | |
| MinIO | 1.93, 1.99, 2.28 | 7.63, 7.25, 7.42 |
| MinIO with `--no-compat` | 2.00, 2.32, 2.19 | 4.23, 4.41, 4.26 |

An upload costs the client no more than a write to tmpfs. Unsigned payloads do not stop MinIO from hashing: it computes MD5 for the ETag, 42% of its time, unless it is started with `--no-compat`. `read` of 500 MB cost the client 0.42, 0.53 and 0.41 s, checksums included, and the server 0.92, 1.01 and 0.87 s.

Request sizes are reasoned, not tuned: up to four concurrent GETs of at most 16 MiB, and two to four parts per buffer (one below 10 MiB).

## Abandoned uploads

Listing the uploads below a job's prefix does not work on MinIO, which matches exact keys only. Each multipart upload of a job therefore first writes an empty `KEY.upload` object. Cleanup finds these with an ordinary listing and aborts the uploads of each key. That costs two small requests per file. The marker also stays if the creation was retried, since the lost attempt may have created a second upload.

## Unknown outcomes

A repeated CompleteMultipartUpload can return `NoSuchUpload` after both success and an abort. A random token in the object's metadata tells them apart; its size would not, if an older object has the same key.

After `ConditionalRequestConflict`, Amazon S3 requires a new upload. The client repeated the same completion for 30 s; it now aborts the upload and starts another, which checks the permit again.

## Settings of the AWS environment

An audit against botocore found settings that were ignored without a message, among them FIPS endpoints. The host names follow Amazon's published partitions, and none was contacted. `src/storage/unsupported_settings.cc` has those that are not honoured.

| Setting | Options | Decision |
|---|---|---|
| Another host or signature, such as acceleration | | Refused |
| Retries, timeouts, checksums, transfer sizes | They are usually set for other programs on the host, and cannot change a result. Refusing them stops jobs that work. Honouring `max_attempts = 1` would turn one lost packet into a repeated task, and without upload checksums a bit flipped in transit is found only by the read-back. | One warning in each process, which says what applies instead |
| `HTTPS_PROXY`, `HTTP_PROXY` | Honouring it would silently send the terabytes of a job that works through a proxy. Ignoring it bypasses a route that may be policy, or ends in a timeout that names no cause. | Refused if it applies to the store or the token service: the scheme matches, the host is not loopback, and neither `NO_PROXY` nor `no_proxy` has it. The agents of a container or an instance are local, and exempt. |
| `AWS_SECURITY_TOKEN` | botocore prefers it to `AWS_SESSION_TOKEN`, so a stale value would break a job that works. | Honoured if there is no session token |

Amazon's reply to a throttled HEAD has no code, so a 503 with a request id counts as throttling, unless MinIO's header names another cause. A URL with `//` in its key stays refused, with advice: an empty shell variable is its usual cause, and a gateway that merges slashes would let an input alias an output.

## Mistakes

- The first version crashed the coordinator: the client and the status server each defined `rangesort::HttpResponse`, and the linker kept one destructor.
- The planner had its own copy of the upload limit, 64 KiB above the real one. Both now use `base/s3_limits.h`.
