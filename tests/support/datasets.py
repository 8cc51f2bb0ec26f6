"""Delivers depot files, runs the `dataset` commands, and compares reads with a NumPy sort."""

import itertools
import json
import re
import zlib

import numpy as np

from support.compressors import compress_gzip, compress_zstd
from support.nightly import run_nightly, start_nightly
from support.records import KEY, RECORD_SIZE, Job, make_records, sort_records

COMPRESSORS_BY_EXTENSION = {"gz": compress_gzip, "zst": compress_zstd}
# Few enough values that every file shares keys with every other, so that reads show the tie order.
PARCEL_COUNT = 100
OUTPUT_PATTERN = re.compile(r"((?:[^./][^/]*/)*[^./][^/]*)/_manifest\.json")
RETRACT, REBUILD = ("--corrections", "retract"), ("--corrections", "rebuild")
_seeds = itertools.count(1_000_000, 2)


def seed_scans(test_id):
    """Makes the later results of make_scans() depend on `test_id`, and not on earlier tests."""
    global _seeds
    _seeds = itertools.count(1_000_000 * (2 + zlib.crc32(test_id.encode())), 2)


def make_scans(record_count=500):
    """Returns records that no earlier call has returned."""
    return make_records(record_count, PARCEL_COUNT, seed=next(_seeds))


def check_sorted_content(content, parts):
    """Checks that `content` is the stable sort of the record arrays `parts`, in that order."""
    expected = sort_records(np.vstack([np.empty((0, RECORD_SIZE), np.uint8), *parts]), KEY)
    records = np.frombuffer(content, np.uint8).reshape(-1, RECORD_SIZE)
    if not np.array_equal(records, expected):
        actual_set, expected_set = ({row.tobytes() for row in rows} for rows in (records, expected))
        raise AssertionError(
            f"record_count={len(records)} expected_count={len(expected)} "
            f"missing_count={len(expected_set - actual_set)} "
            f"unexpected_count={len(actual_set - expected_set)} "
            f"repeated_count={len(records) - len(actual_set)}; if all are 0, the order is wrong")


class Dataset:
    """The input `scans/PARTITION/NAME` and the dataset `sorted` in a cluster's storage.

    `options` are job options of every sync. Commands use the cluster's coordinator once one has
    been started, and run on this machine before. Keyword arguments go to Cluster.run_command().
    """

    def __init__(self, cluster, *options, root="sorted", input_directory="scans"):
        self.cluster = cluster
        self.storage = cluster.storage
        self.options = options
        self.root = root
        self.input_directory = input_directory
        self.url = self.storage.get_url(root)

    def get_file_path(self, path):
        return f"{self.input_directory}/{path}"

    def get_file_url(self, path):
        return self.storage.get_url(self.get_file_path(path))

    def deliver_file(self, path, records=None, header=b"", cut_bytes=0):
        """Writes `records` (default: new ones) to PARTITION/NAME `path`, compressed as its
        extension says and without its last `cut_bytes`. Returns the records."""
        records = make_scans() if records is None else records
        compress = COMPRESSORS_BY_EXTENSION.get(path.rpartition(".")[2], bytes)
        content = compress(header + records.tobytes())
        self.storage.write_file(self.get_file_path(path), content[:len(content) - cut_bytes])
        return records

    def delete_file(self, path):
        self.storage.delete_file(self.get_file_path(path))

    def archive_input(self, partition):
        self.storage.delete_directory(self.get_file_path(partition))

    def delete_output(self, name):
        self.storage.delete_file(f"{self.root}/{name}/_manifest.json")
        self.storage.delete_directory(f"{self.root}/{name}")

    def list_outputs(self):
        """Returns the names of the visible outputs in storage, superseded ones included."""
        return sorted(match[1] for path in self.storage.list_files(self.root)
                      if (match := OUTPUT_PATTERN.fullmatch(path.removeprefix(f"{self.root}/"))))

    def get_cluster_options(self):
        return self.cluster.get_coordinator_option() if self.cluster.coordinators else []

    def get_sync_arguments(self, *options):
        local_options = ["--workers", 1, "--memory", self.storage.worker_memory]
        return ["dataset", "sync", *(self.get_cluster_options() or local_options),
                "--input", self.get_file_url("{partition}"), "--output", self.url,
                "--key", KEY, "--stable", *self.options, *options]

    def run_sync(self, *options, **arguments):
        return self.cluster.run_command(*self.get_sync_arguments(*options), **arguments)

    def start_sync(self, *options, faults=""):
        return self.cluster.start_process(*self.get_sync_arguments(*options), faults=faults)

    def make_nightly_job(self, day, *options):
        return Job(self.storage, None, inputs=(self.get_file_path(day),),
                   output=f"{self.root}/{day}", options=(*self.options, *options))

    def run_nightly(self, day, *options, expected_status=0):
        """Runs rangesort-nightly, which needs a started cluster."""
        return run_nightly(self.cluster, self.make_nightly_job(day, *options), expected_status)

    def start_nightly(self, day, *options, faults=""):
        return start_nightly(self.cluster, self.make_nightly_job(day, *options), f"nightly-{day}",
                             faults)

    def run_command(self, subcommand, *options, **arguments):
        """Runs `rangesort dataset SUBCOMMAND ROOT OPTIONS`."""
        return self.cluster.run_command("dataset", subcommand, self.url, *options, **arguments)

    def withdraw_file(self, path, *options, **arguments):
        return self.run_command("withdraw", "--file", self.get_file_url(path),
                                *self.get_cluster_options(), *options, **arguments)

    def declare_move(self, other, **arguments):
        """Declares that this input directory has moved to that of the Dataset `other`."""
        return self.run_command("move-input", "--from", self.get_file_url(""),
                                "--to", other.get_file_url(""), **arguments)

    def declare_sparse_dates(self):
        """Declares that no date between two partitions is expected."""
        self.run_command("init", "--expected-interval", "8784h")

    def declare_separation(self, other):
        self.run_command("separate-inputs", "--input", self.get_file_url(""),
                         "--input", other.get_file_url(""))

    def get_status(self):
        return json.loads(self.run_command("status", "--json", expected_status=None).stdout)

    def get_version(self):
        return int(self.get_status()["version"])

    def list_pending_urls(self):
        return sorted({file["url"] for partition in self.get_status()["partitions"]
                       for file in partition["pending_files"]})

    def run_read(self, *options, **arguments):
        return self.cluster.run_command("read", self.url, *options, **arguments)

    def check_records(self, parts, *read_options):
        """Checks that a read returns exactly the record arrays `parts`, with equal keys in the
        order of `parts`. Returns the read's warnings."""
        result = self.run_read(*read_options)
        check_sorted_content(result.stdout, parts)
        return result.stderr
