"""Outputs of every format that release 2.0 writes, and two datasets.

To add the sample of a later release, run this in tests/:
    python3 -m support.output_sample formats/outputs-RELEASE
With --only-datasets, it leaves out the standalone outputs.

The dataset `sorted` has a checkpoint, source columns, retractions, tags and a moved input.
"""

import shutil
import struct
import sys
import tempfile
from pathlib import Path

from support.cluster import Cluster
from support.format_sample import MOUNT_POINT
from support.storage import PosixStorage
from support.week_sample import mount_directory

CHECKPOINT_VERSION = 100
RECORD_SIZE = 32
KEY_SIZE = 4
FIXED_OPTIONS = ("--record-size", RECORD_SIZE, "--key", f"parcel=0:{KEY_SIZE}",
                 "--columns", "origin=4:27:text")
# For each tag of the dataset `sorted`, its files in the order of equal keys.
TAGGED_FILES = {
    "first": ["0a", "1a", "1b", "1c", "2a", "2b"],
    "corrected": ["0a", "1a", "1late", "1b-corrected", "2a", "2b"],
    "last": ["1a", "1late", "1b-corrected", "2b", "2a-corrected", "3a", "3b-corrected"],
}
BAD_CSV_RECORD = b"Lyon,heavy\n"
# For each standalone text output: its options, its header, and its records in key order.
TEXT_OUTPUTS = {
    "csv": (("--key", "depot,weight:float:desc", "--max-bad-records", 1), b"depot,weight\n",
            [b"Lyon,10\n", b"Lyon,2.5\r\n", b"Lyon,\n", b'"Oslo\nNorth",-1e3\n']),
    "tsv": (("--key", "2:decimal:nulls-first,1:date", "--no-header", "--null", "NA"), b"",
            [b"2027-03-01\tNA\n", b"2027-03-02\t-7\n", b"2027-03-01\t1.50\n",
             b"2027-03-02\t15e-1\n"]),
    "jsonl": (("--key", "parcel.id:int,time:timestamp", "--compression", "zstd"), b"",
              [b'{"parcel":{"id":9},"time":"2027-03-01T02:00:00+02:00"}\n',
               b'{"parcel":{"id":9},"time":"2027-03-01T01:00:00Z"}\n',
               b'{"parcel":{"id":10}}\n', b'{"parcel":null}\n']),
    # The long line spans blocks.
    "lines": (("--compression", "zstd"), b"",
              [b"\n", b"A\n", b"a" * 600_000 + b"\n", b"b\n", b"\xff\n"]),
}
NUMBER_KEY = "weight=0:4:float-be:desc,price=4:2:packed,count=6:2:zoned"
# In key order. Their rows are (2.5, -12, 7), (2.5, 3, -40), (2.5, 3, 5) and (-1, 0, 0).
NUMBER_RECORDS = [struct.pack(">f", weight) + bytes.fromhex(decimals) for weight, decimals in (
    (2.5, "012d f0c7"), (2.5, "003c f4d0"), (2.5, "003f f0f5"), (-1, "000c f0c0"))]


def make_fixed_records(name):
    """Every file has the keys of every other, so that a read shows the order of equal keys."""
    return [f"P{index * 7 % 5:03}{name}-{index}".encode().ljust(RECORD_SIZE - 1) + b"\n"
            for index in range(20)]


def make_csv_records(name):
    return [f"P{index * 7 % 5:03},{name}-{index}\n".encode() for index in range(20)]


def sort_files(names, make_records=make_fixed_records):
    return b"".join(sorted((record for name in names for record in make_records(name)),
                           key=lambda record: record[:KEY_SIZE]))


# For each output of two equal files: its options and its content.
DEDUPLICATED_OUTPUTS = {
    "unique": (("--unique", "parcel", "--keep", "last"),
               b"".join(sorted(make_fixed_records("a")[-5:]))),
    "distinct": (("--duplicate-records", "skip"), sort_files(["a"])),
}


class Sample:
    """A sample's `directory`, which the started `cluster` has mounted at MOUNT_POINT."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.storage = PosixStorage(directory)

    def deliver_file(self, path, name):
        self.storage.write_file(path, b"".join(
            [b"parcel,origin\n", *make_csv_records(name)] if path.endswith(".csv")
            else make_fixed_records(name)))

    def run_job_command(self, *arguments, **options):
        return self.cluster.run_command(*arguments, *self.cluster.get_coordinator_option(),
                                        **options)

    def run_dataset_command(self, subcommand, *arguments):
        return self.cluster.run_command("dataset", subcommand, MOUNT_POINT / "sorted", *arguments)

    def sync_fixed_dataset(self, *arguments, input_directory="scans", **options):
        return self.run_job_command(
            "dataset", "sync", "--input", MOUNT_POINT / input_directory / "{partition}",
            "--output", MOUNT_POINT / "sorted", "--ranges", 2, *FIXED_OPTIONS, *arguments,
            **options)

    def sync_csv_dataset(self, *arguments):
        return self.run_job_command(
            "dataset", "sync", "--input", MOUNT_POINT / "csv-scans/{partition}",
            "--output", MOUNT_POINT / "csv-sorted", "--ranges", 1, "--key", "parcel", *arguments)

    def read_output(self, path, *arguments):
        return self.cluster.run_command("read", MOUNT_POINT / path, *arguments).stdout


def create_text_outputs(sample):
    for name, (options, header, records) in TEXT_OUTPUTS.items():
        path = f"text/{name}.{'txt' if name == 'lines' else name}"
        sample.storage.write_file(path, b"".join(
            [header, *reversed(records), BAD_CSV_RECORD if name == "csv" else b""]))
        sample.run_job_command("submit", "--input", MOUNT_POINT / path, "--ranges", 2,
                               "--output", MOUNT_POINT / name, *options)
    sample.storage.delete_directory("text")


def create_deduplicated_outputs(sample):
    for name in "ab":
        sample.deliver_file(f"duplicates/{name}.dat", "a")
    for name, (options, _) in DEDUPLICATED_OUTPUTS.items():
        sample.run_job_command("submit", "--input", MOUNT_POINT / "duplicates", *FIXED_OPTIONS,
                               "--duplicate-files", "keep", "--ranges", 2,
                               "--output", MOUNT_POINT / name, *options)


def create_number_output(sample):
    sample.storage.write_file("numbers.dat", b"".join(reversed(NUMBER_RECORDS)))
    sample.run_job_command("submit", "--input", MOUNT_POINT / "numbers.dat", "--record-size", 8,
                           "--key", NUMBER_KEY, "--ranges", 2, "--output", MOUNT_POINT / "numbers")


def create_csv_dataset(sample):
    for name in "ab":
        sample.deliver_file(f"csv-scans/day-1/{name}.csv", name)
    sample.sync_csv_dataset()
    sample.deliver_file("csv-scans/day-1/a.csv", "a-corrected")
    sample.sync_csv_dataset("--changed-files", "replace")


def create_fixed_dataset(sample):
    root = MOUNT_POINT / "sorted"

    def sync_old_input(*arguments):
        sample.sync_fixed_dataset(*arguments, input_directory="old")

    sample.deliver_file("old/day-0/a.dat", "0a")
    sample.run_job_command("submit", "--input", MOUNT_POINT / "old/day-0",
                           "--output", root / "day-0", "--ranges", 1, *FIXED_OPTIONS)
    sample.run_dataset_command("init", "--corrections", "retract")
    for name in ("1a", "1b", "1c", "2a", "2b"):
        sample.deliver_file(f"old/day-{name[0]}/{name[1]}.dat", name)
    sync_old_input()
    sample.run_dataset_command("tag", "first")

    sample.deliver_file("old/day-1/late.dat", "1late")
    sample.deliver_file("old/day-2/alias.dat", "1a")
    sync_old_input()
    sample.deliver_file("old/day-1/b.dat", "1b-corrected")
    sync_old_input("--changed-files", "replace")
    sample.run_job_command("dataset", "withdraw", root, "--file", MOUNT_POINT / "old/day-1/c.dat")
    sample.run_dataset_command("tag", "corrected")

    sample.deliver_file("old/day-2/a.dat", "2a-corrected")
    sync_old_input("--changed-files", "replace")
    sample.run_job_command("dataset", "compact", root, "--partition", "day-2")
    sample.run_dataset_command("expire", "--partition", "day-0")
    sample.run_dataset_command("vacuum", "--retention", "0s")
    (sample.storage.root / "old").rename(sample.storage.root / "scans")
    sample.run_dataset_command("move-input", "--from", MOUNT_POINT / "old",
                               "--to", MOUNT_POINT / "scans")
    while len(sample.storage.list_files("sorted/_dataset/log")) <= CHECKPOINT_VERSION:
        sample.run_dataset_command("tag", "padding")
        sample.run_dataset_command("tag", "padding", "--delete")

    for name in "ab":
        sample.deliver_file(f"scans/day-3/{name}.dat", f"3{name}")
    sample.sync_fixed_dataset("--compression", "columns", "--partition", "day-3")
    sample.deliver_file("scans/day-3/b.dat", "3b-corrected")
    sample.sync_fixed_dataset("--changed-files", "replace")
    sample.deliver_file("scans/day-3/a.dat", "3a-corrected")
    sample.sync_fixed_dataset(expected_status=4)
    sample.run_dataset_command("tag", "last")
    sample.run_job_command("dataset", "export", root, "--as-of", "corrected", "--ranges", 2,
                           "--output", MOUNT_POINT / "export")


if __name__ == "__main__":
    # A dataset's log records the source of each mount, which should not be a checkout's path.
    with tempfile.TemporaryDirectory() as temporary_directory:
        sample_directory = Path(temporary_directory, "sample")
        sample_directory.mkdir()
        with Cluster(Path(temporary_directory), PosixStorage(sample_directory)) as sample_cluster:
            mount_directory(sample_cluster, sample_directory)
            sample_cluster.state_url = sample_cluster.directory / "state"
            sample_cluster.start(1)
            output_creators = () if "--only-datasets" in sys.argv else (
                create_text_outputs, create_deduplicated_outputs, create_number_output)
            for create in (*output_creators, create_csv_dataset, create_fixed_dataset):
                create(Sample(sample_cluster, sample_directory))
        shutil.copytree(sample_directory, sys.argv[1])
