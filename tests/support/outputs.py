"""Sorted outputs for the tests of readers, and ways to damage them."""

import json
from pathlib import Path

import numpy as np
import xxhash

from support.checker import read_manifest
from support.records import create_job, make_records

HOT_PARCEL_ID = b"1Z999AA10123" + (500).to_bytes(8, "big")
# The manifest schema that release 1.0 published.
RELEASE_1_0_SCHEMA = json.loads(
    (Path(__file__).parents[1] / "formats/release-1.0.schema.json").read_text())


def publish_records(cluster, records, range_count=6, columns=None, compression=None, **fields):
    """Sorts `records` with the `sort` command, and returns the job."""
    job = create_job(cluster.storage, records, "--ranges", range_count, "--allow-empty",
                     *(["--columns", columns] if columns else []),
                     *(["--compression", compression] if compression else []), **fields)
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


def pin_urls(cluster, *urls):
    """Returns the URLs that the shards of a read of `urls` need."""
    return json.loads(cluster.run_command("read", *urls, "--list-outputs", "--json",
                                          "--duplicate-files", "keep").stdout)["outputs"]


def serialize_manifest(manifest):
    """Returns the content of a manifest with these members and a valid manifest_checksum."""
    members = {name: value for name, value in manifest.items() if name != "manifest_checksum"}
    prefix = f'{json.dumps(members)[:-1]}, "manifest_checksum": "'
    return f'{prefix}{xxhash.xxh3_64_hexdigest(prefix)}"\n}}\n'.encode()


def remove_added_members(manifest):
    """Returns `manifest` with only the members that release 1.0 wrote."""
    range_names = RELEASE_1_0_SCHEMA["$defs"]["range"]["required"]
    return {**{name: manifest[name] for name in RELEASE_1_0_SCHEMA["required"]},
            "ranges": [{name: entry[name] for name in range_names} for entry in manifest["ranges"]]}


def convert_to_release_1_0(job):
    manifest = read_manifest(job)
    for entry in manifest["checksum_files"]:
        job.storage.delete_file(f"{job.output}/{entry['path']}")
    job.storage.write_file(f"{job.output}/_manifest.json", json.dumps(
        {**remove_added_members(manifest), "program_version": "1.0.0"}).encode())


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
