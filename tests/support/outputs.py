"""Sorted outputs for the tests of readers, and ways to damage them."""

import numpy as np

from support.checker import read_manifest
from support.records import create_job, make_records

HOT_PARCEL_ID = b"1Z999AA10123" + (500).to_bytes(8, "big")


def publish_records(cluster, records, range_count=6, **fields):
    """Sorts `records` with the `sort` command, and returns the job."""
    job = create_job(cluster.storage, records, "--ranges", range_count, "--allow-empty", **fields)
    cluster.run_command("sort", *job.get_options(), "--workers", 2,
                        "--memory", cluster.storage.worker_memory,
                        "--scratch", cluster.directory / "scratch")
    return job


def make_skewed_records(record_count=30_000, hot_fraction=0.4):
    """Returns records of which HOT_PARCEL_ID has enough to span several ranges."""
    records = make_records(record_count, parcel_count=1000)
    is_hot = np.random.default_rng(7).random(record_count) < hot_fraction
    records[is_hot, :20] = np.frombuffer(HOT_PARCEL_ID, np.uint8)
    return records


def get_output_url(job):
    return job.storage.get_url(job.output)


def damage_range(job, range_index, damage):
    """Applies `damage` (missing, truncated or corrupt) to a range file, and returns its URL."""
    path = f"{job.output}/{read_manifest(job)['ranges'][range_index]['path']}"
    content = job.storage.read_file(path)
    job.storage.delete_file(path)
    if damage != "missing":
        job.storage.write_file(path, {"truncated": content[:-job.records.shape[1]],
                                      "corrupt": content[:-1] + bytes([content[-1] ^ 1])}[damage])
    return job.storage.get_url(path)


# Each damage, and the word by which an error message names it.
DAMAGES = [("missing", "is missing"), ("truncated", "size_bytes="), ("corrupt", "checksum=")]
