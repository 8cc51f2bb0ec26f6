"""Test records as two-dimensional byte arrays, one row per record, and jobs that sort them."""

import dataclasses

import numpy as np

# The layout of make_records().
KEY = "parcel_id=0:20,scan_time=20:8:int-be"
RECORD_SIZE = 100


def encode_integers(values, dtype):
    """Returns one row of bytes for each value."""
    return np.ascontiguousarray(values, dtype=dtype).reshape(-1, 1).view(np.uint8)


def make_random_records(record_count, record_size=RECORD_SIZE, seed=1):
    content = bytearray(np.random.default_rng(seed).bytes(record_count * record_size))
    return np.frombuffer(content, np.uint8).reshape(record_count, record_size)


def make_records(record_count, parcel_count=None, time_count=4, seed=1):
    """Returns records with many equal keys and distinct, incompressible payloads."""
    generator = np.random.default_rng(seed)
    parcel_numbers = generator.integers(parcel_count or record_count // 12 + 1, size=record_count)
    records = make_random_records(record_count, seed=seed + 1)
    records[:, :12] = np.frombuffer(b"1Z999AA10123", np.uint8)
    records[:, 12:20] = encode_integers(parcel_numbers, ">u8")
    scan_times = generator.integers(time_count, size=record_count) - time_count // 2
    records[:, 20:28] = encode_integers(scan_times, ">i8")
    return records


def normalize_field(records, field):
    """Returns the bytes of `[NAME=]OFFSET:LENGTH[:TYPE][:desc]` in memcmp order."""
    offset, length, *modifiers = field.rpartition("=")[2].split(":")
    values = records[:, int(offset):int(offset) + int(length)].copy()
    if {"uint-le", "int-le"} & set(modifiers):
        values = values[:, ::-1]
    if {"int-be", "int-le"} & set(modifiers):
        values[:, 0] ^= 0x80
    return ~values if "desc" in modifiers else values


def normalize_keys(records, key):
    return np.hstack([normalize_field(records, field) for field in key.split(",")])


def view_as_strings(rows):
    """Returns a one-dimensional array whose elements compare as the rows do under memcmp."""
    return np.ascontiguousarray(rows).view(f"S{rows.shape[1]}").ravel()


def sort_records(records, key):
    return records[np.argsort(view_as_strings(normalize_keys(records, key)), kind="stable")]


def write_records(storage, directory, records, file_count=4):
    for index, part in enumerate(np.array_split(records, file_count)):
        storage.write_file(f"{directory}/scans-{index:06}.dat", part.tobytes())


def read_records(storage, paths, record_size=RECORD_SIZE):
    content = b"".join(storage.read_file(path) for path in paths)
    return np.frombuffer(content, np.uint8).reshape(-1, record_size)


@dataclasses.dataclass
class Job:
    """The options of a job, and its input records in input order."""

    storage: object
    records: np.ndarray
    inputs: tuple = ("input",)
    output: str = "output"
    key: str = KEY
    options: tuple = ()

    def get_options(self):
        input_options = [part for path in self.inputs
                         for part in ("--input", self.storage.get_url(path))]
        return [*input_options, "--output", self.storage.get_url(self.output), "--key", self.key,
                "--record-size", self.records.shape[1], "--stable", *self.options]

    @property
    def is_compressed(self):
        return ("--compression", "zstd") in zip(self.options, self.options[1:])

    @property
    def has_column_frames(self):
        return ("--compression", "columns") in zip(self.options, self.options[1:])

    def replace(self, **changes):
        return dataclasses.replace(self, **changes)


def create_job(storage, records, *options, file_count=4, directory="input", **fields):
    """Writes `records` to `directory` and returns the job that sorts them."""
    write_records(storage, directory, records, file_count)
    return Job(storage, records, inputs=(directory,), options=options, **fields)
