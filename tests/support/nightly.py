"""Runs deploy/nightly.sh against a test's cluster."""

import re
import shutil
import subprocess

import xxhash

from support.cluster import BINARY, REPOSITORY
from support.compressors import compress_gzip, compress_zstd
from support.outputs import get_output_url
from support.process import TIMEOUT_SECONDS, Process, wait_until
from support.records import RECORD_SIZE, Job, make_records

SCRIPT = REPOSITORY / "deploy/nightly.sh"
SYSTEM_PATH = "/usr/sbin:/usr/bin:/sbin:/bin"
SEARCH_PATH = f"{BINARY.parent}:{SYSTEM_PATH}"
COMPRESSORS_BY_EXTENSION = {"dat": bytes, "gz": compress_gzip, "zst": compress_zstd}
PARCEL_COUNT = 500
STAGING_PATTERN = re.compile(r"/\.[^/]+\.rangesort-[0-9a-f]{16}/")


def get_nightly_arguments(address, job):
    return [address, job.storage.get_url(job.inputs[0]), get_output_url(job), "--key", job.key,
            "--stable", *map(str, job.options)]


def run_nightly(cluster, job, expected_status=0, **environment):
    """`expected_status` is an exit status, or a tuple of those that are right."""
    result = subprocess.run(
        [SCRIPT, *get_nightly_arguments(cluster.coordinator_addresses[0], job)],
        env={**cluster.environment, "PATH": SEARCH_PATH, **environment},
        capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    statuses = expected_status if isinstance(expected_status, tuple) else (expected_status,)
    assert result.returncode in statuses, f"exit_status={result.returncode}: {result.stderr}"
    assert f"{SCRIPT}: line " not in result.stderr, "the shell reports an error"
    return result


def start_nightly(cluster, job, log_name="nightly", **environment):
    nightly = Process([SCRIPT, *get_nightly_arguments(cluster.coordinator_addresses[0], job)],
                      cluster.directory / f"logs/{log_name}.log",
                      {**cluster.environment, "PATH": SEARCH_PATH, **environment})
    cluster.callback(nightly.kill)
    return nightly.start()


def split_records(content):
    return [content[offset:offset + RECORD_SIZE] for offset in range(0, len(content), RECORD_SIZE)]


def convert_input_list_to_release_1_2(nights, day):
    path = f"sorted/{day}/_inputs.json"
    content, count = re.subn(rb'"(transient_exclude|exclusions|skipped_copies)":\s*\[[^]]*\],', b"",
                             nights.storage.read_file(path)[:-20])
    assert count == 3
    content = re.sub(rb'"output":\s*"[^"]*",', b"", content, count=1)
    checksum = xxhash.xxh3_64_hexdigest(content).encode()
    nights.storage.write_file(path, content + checksum + b'"\n}\n')


def relocate_outputs(nights):
    """Switches to a copy of the storage, with a link to the same input, and keeps the original."""
    old_root = nights.storage.root
    nights.storage.root = old_root / "volume"
    shutil.copytree(old_root / "sorted", nights.storage.root / "sorted")
    (nights.storage.root / "scans").symlink_to(old_root / "scans")


class Nights:
    """The files that depots deliver to scans/DAY, and the outputs below sorted/."""

    def __init__(self, cluster, *options):
        self.cluster = cluster
        self.storage = cluster.storage
        self.options = options
        self.deliveries = []

    def deliver_file(self, day, name, header=b""):
        """Uploads new scans, compressed as the extension of `name` says, and returns them."""
        records = make_records(2000 + len(self.deliveries), PARCEL_COUNT, time_count=10_000,
                               seed=2 * len(self.deliveries))
        self.deliveries.append(records)
        compress = COMPRESSORS_BY_EXTENSION[name.rpartition(".")[2]]
        self.storage.write_file(f"scans/{day}/{name}", compress(header + records.tobytes()))
        return records

    def copy_file(self, source_path, target_path):
        self.storage.write_file(f"scans/{target_path}",
                                self.storage.read_file(f"scans/{source_path}"))

    def make_job(self, day, *options):
        return Job(self.storage, None, inputs=(f"scans/{day}",), output=f"sorted/{day}",
                   options=(*self.options, *options))

    def sort_day(self, day, *options, **arguments):
        return run_nightly(self.cluster, self.make_job(day, *options), **arguments)

    def start_day(self, day, *options, **environment):
        return start_nightly(self.cluster, self.make_job(day, *options), f"nightly-{day}",
                             **environment)

    def delete_output(self, name):
        self.storage.delete_file(f"sorted/{name}/_manifest.json")
        self.storage.delete_directory(f"sorted/{name}")

    def list_outputs(self):
        """Includes hidden outputs. Fails if a manifest stays in a staging directory, where it
        may be only for the moment before its publication."""
        paths = []

        def is_listing_unstaged():
            paths[:] = [path for path in self.storage.list_files("sorted")
                        if path.endswith("/_manifest.json")]
            return not any(map(STAGING_PATTERN.search, paths))

        wait_until(is_listing_unstaged, "no staging directory below sorted/ has a manifest")
        return sorted(path.removeprefix("sorted/").removesuffix("/_manifest.json")
                      for path in paths)

    def list_output_urls(self):
        return [self.storage.get_url(f"sorted/{name}") for name in self.list_outputs()]

    def list_expected_records(self):
        return sorted(split_records(b"".join(records.tobytes() for records in self.deliveries)))

    def check_outputs(self):
        """Checks that the outputs together hold each delivered record exactly once."""
        content = self.cluster.run_command("read", *self.list_output_urls()).stdout
        assert sorted(split_records(content)) == self.list_expected_records()
