"""Seeded scan events with many equal keys, and the digests of their stable sort."""

import gzip
import hashlib
import operator
import subprocess

# Each returns the parcel number and the scan time of the record at `index`.
DISTRIBUTIONS = {
    "uniform": lambda generator, index: (generator.getrandbits(13), generator.getrandbits(2)),
    "zipf": lambda generator, index: (int(generator.paretovariate(0.5)), generator.getrandbits(9)),
    "hot_key": lambda generator, index: (generator.getrandbits(20) if index % 2 else 2**19, 7),
    "one_key": lambda generator, index: (1, 1),
    "reversed": lambda generator, index: (10**8 - 1 - index // 12, 10**9 - index // 3),
}
FILE_COUNT = 5
LAST_FILE_RECORD_COUNT = 100


def compress_zstd(content):
    return subprocess.run(["zstd", "-1", f"--stream-size={len(content)}"], input=content,
                          capture_output=True, check=True).stdout


def compress_in_frames(content, frame_bytes):
    return b"".join(compress_zstd(content[offset:offset + frame_bytes])
                    for offset in range(0, len(content) + 1, frame_bytes))


# One for each file of a compressed dataset. The last one's header states too small a size.
FILE_FORMATS = [
    (".gz", lambda content: gzip.compress(content, compresslevel=1)),
    (".zst", compress_zstd),
    ("", bytes),
    (".zst", lambda content: compress_in_frames(content, 300_007)),
    (".zst", lambda content: compress_in_frames(content, max(len(content) - 100, 1)))]


def encode_files(record_format, contents, is_compressed):
    """Returns the name and the stored bytes of each file."""
    formats = FILE_FORMATS if is_compressed else [("", bytes)] * FILE_COUNT
    return [(f"{index}{record_format.extension}{extension}", encode(content))
            for index, (content, (extension, encode)) in enumerate(zip(contents, formats))]


def join_records(record_format, records):
    return b"".join([record_format.header, *records])


def compute_digests(record_format, records):
    return {key: hashlib.sha256(join_records(
                record_format, sorted(records, key=operator.itemgetter(key_slice)))).hexdigest()
            for key, key_slice in record_format.keys.items()}


def generate_records(record_format, distribution, record_count, generator):
    random_size_bytes = generator.choice((8, 72))  # Compressible or not.
    records = []
    for index in range(record_count):
        parcel_number, scan_time = DISTRIBUTIONS[distribution](generator, index)
        records.append(record_format.encode_record(
            parcel_number, scan_time, generator.randbytes(random_size_bytes), generator))
    return records


class Dataset:
    """`files` are shared by all jobs. Each job has its own copy of `last_file`, to delete."""

    def __init__(self, record_format, distribution, record_count, generator):
        self.name = distribution
        self.record_format = record_format
        records = generate_records(record_format, distribution, record_count, generator)
        shared_count = record_count - LAST_FILE_RECORD_COUNT
        ends = [*sorted(generator.choices(range(shared_count), k=FILE_COUNT - 1)), shared_count]
        self.files = [join_records(record_format, records[start:end])
                      for start, end in zip([0, *ends], ends)]
        self.last_file = join_records(record_format, records[shared_count:])
        parts = {"all": records, "shared": records[:shared_count], "last": records[shared_count:]}
        self.digests_by_part = {name: compute_digests(record_format, part)
                                for name, part in parts.items()}
