"""After any one corruption of an output, each read gives the right records or an error."""

import json
import os
import random

import numpy as np
import pytest

import rangesort
from support.checker import read_manifest
from support.outputs import (damage_range, get_output_url, make_skewed_records, pin_urls,
                             publish_records, remove_added_members, serialize_manifest)
from support.process import USES_SANITIZER
from support.records import make_records, sort_records
from support.zstd_files import exchange_frames, split_frames

pytestmark = pytest.mark.usefixtures("storage_environment")

SHARD_COUNT = 3
BLOCK_BYTES = 262_100


class Reads:
    """Runs reads with both readers, and compares them with those of the intact output."""

    def __init__(self, cluster, job):
        self.cluster = cluster
        self.url = get_output_url(job)
        [self.pinned_url] = pin_urls(cluster, self.url)
        self.records = sort_records(job.records, job.key)
        self.shards = [self.read_with_command({"shard": (index, SHARD_COUNT)})[0]
                       for index in range(SHARD_COUNT)]
        assert b"".join(self.shards) == self.records.tobytes()

    def select_url(self, conditions):
        return self.pinned_url if "shard" in conditions else self.url

    def read_with_command(self, conditions):
        """Returns the printed records, and whether the read failed."""
        options = [part for name, value in conditions.items() for part in (
            f"--{name.removesuffix('_key')}",
            "/".join(map(str, value)) if name == "shard" else f"0x{value.hex()}")]
        result = self.cluster.run_command("read", self.select_url(conditions), *options,
                                          expected_status=None)
        assert result.returncode in (0, 1, 2) and (result.returncode == 0 or result.stderr)
        return result.stdout, result.returncode != 0

    def read_with_package(self, conditions):
        parts = []
        try:
            output = rangesort.SortedOutput(self.select_url(conditions))
            for array in output.read_arrays(dtype="V100", **conditions):
                parts.append(array.tobytes())
        except (rangesort.DataLossError, NotImplementedError):
            return b"".join(parts), True
        return b"".join(parts), False

    def get_expected_records(self, conditions):
        if "shard" in conditions:
            return self.shards[conditions["shard"][0]]
        ids = np.ascontiguousarray(self.records[:, :20]).view("S20").ravel()
        begin = np.searchsorted(ids, conditions.get("prefix") or conditions.get("from_key", b""))
        end = (np.searchsorted(ids, conditions["prefix"], "right") if "prefix" in conditions
               else np.searchsorted(ids, conditions.get("to_key", b"\xff")))
        return self.records[begin:end].tobytes()

    def count_failures(self, **conditions):
        """Checks that no reader returns a wrong record or silently omits one."""
        expected_records = self.get_expected_records(conditions)
        failure_count = 0
        for read in (self.read_with_command, self.read_with_package):
            records, has_failed = read(conditions)
            is_right = (expected_records.startswith(records) if has_failed
                        else records == expected_records)
            assert is_right, f"{read.__name__}: conditions={conditions} has_failed={has_failed}"
            failure_count += has_failed
        return failure_count

    def get_parcel_id(self, position):
        return self.records[position, :20].tobytes()


def exchange_parts(content, size_bytes, first_offset, second_offset):
    changed = bytearray(content)
    for source, target in [(first_offset, second_offset), (second_offset, first_offset)]:
        changed[target:target + size_bytes] = content[source:source + size_bytes]
    return bytes(changed)


def flip_bit(content, offset, bit_index=0):
    return content[:offset] + bytes([content[offset] ^ 1 << bit_index]) + content[offset + 1:]


def corrupt_content(generator, content, unit_sizes):
    """Returns other content, in which whole units of one of `unit_sizes` may have moved."""
    unit_bytes = generator.choice(unit_sizes)
    first, second = (unit_bytes * index
                     for index in generator.sample(range(len(content) // unit_bytes), 2))
    changed = generator.choice([
        flip_bit(content, generator.randrange(len(content)), generator.randrange(8)),
        flip_bit(content, generator.randrange(len(content)), generator.randrange(8)),
        exchange_parts(content, unit_bytes, first, second),
        content[:first] + content[second:second + unit_bytes] + content[first + unit_bytes:],
        content[:first] + bytes(unit_bytes) + content[first + unit_bytes:],
        content[unit_bytes:] + content[:unit_bytes],
        generator.choice([content[:first], content + content[:unit_bytes]])])
    return changed if changed != content else corrupt_content(generator, content, unit_sizes)


def corrupt_member(generator, content):
    """Changes one digit, which usually leaves the manifest valid JSON."""
    offset = generator.choice([index for index, byte in enumerate(content) if chr(byte).isdigit()])
    digit = generator.choice([digit for digit in b"0123456789" if digit != content[offset]])
    return content[:offset] + bytes([digit]) + content[offset + 1:]


@pytest.mark.parametrize(
    ("storage", "seed", "round_count", "compression"),
    [("posix", 1, 24, "none"), ("posix", 2, 24, "none"), ("s3", 3, 4, "none"),
     ("posix", 4, 24, "zstd"), ("s3", 5, 4, "zstd")], indirect=["storage"])
def test_random_corruption_gives_right_records_or_an_error(cluster, storage, seed, round_count,
                                                           compression):
    generator = random.Random(seed)
    job = publish_records(cluster, make_skewed_records(hot_fraction=0.2), range_count=3,
                          compression=compression)
    manifest = read_manifest(job)
    reads = Reads(cluster, job)
    for round_index in range(round_count):
        name, unit_sizes = [(generator.choice(manifest["ranges"])["path"], [1, 100, BLOCK_BYTES]),
                            (manifest["checksum_files"][0]["path"], [1, 8]),
                            ("_manifest.json", [1, 16]), ("_manifest.json", [])][round_index % 4]
        path = f"{job.output}/{name}"
        content = storage.read_file(path)
        storage.write_file(path, corrupt_content(generator, content, unit_sizes) if unit_sizes
                           else corrupt_member(generator, content))
        first_id, last_id = map(reads.get_parcel_id, sorted(generator.sample(range(30_000), 2)))
        assert reads.count_failures() == 2, f"round_index={round_index}"
        reads.count_failures(prefix=first_id)
        # A random key is rarely in the damaged block.
        if "part-" in name and compression == "none":
            offset = len(os.path.commonprefix([content, storage.read_file(path)]))
            reads.count_failures(prefix=content[min(offset, len(content) - 1) // 100 * 100:][:20])
        reads.count_failures(from_key=first_id, to_key=last_id)
        reads.count_failures(shard=(generator.randrange(SHARD_COUNT), SHARD_COUNT))
        assert cluster.run_command("verify", reads.url, "--output-only",
                                   expected_status=None).returncode in (1, 2)
        storage.write_file(path, content)
    assert reads.count_failures() == 0


def list_frame_corruptions(generator, content, other_content):
    """Yields a block index, and content in which that block cannot be read."""
    frames, _, table = split_frames(content)
    first, second = generator.sample(range(len(frames) - 1), 2)
    start = sum(map(len, frames[:first]))
    # The magic number, the descriptor, the content size, a block header, data and the checksum.
    for offset in (0, 4, 5, 9, len(frames[first]) // 2, len(frames[first]) - 1):
        yield first, flip_bit(content, start + offset, 2)
    table_start = len(content) - len(table)
    for offset in (0, 4, 8 + 8 * second, 12 + 8 * second, *(len(table) - end for end in (9, 5, 1))):
        yield first, flip_bit(content, table_start + offset, 7)
    yield first, exchange_frames(content, first, second)
    if len(frames[first]) != len(frames[second]):
        yield first, exchange_parts(content, 8, table_start + 8 + 8 * first,
                                    table_start + 8 + 8 * second)
    yield first, other_content


@pytest.mark.parametrize("random_bytes", [4, 72])
def test_corrupt_frame_or_seek_table_is_detected(cluster, storage, random_bytes):
    records = make_records(40_000)
    records[:, 28 + random_bytes:] = 0
    job = publish_records(cluster, records, range_count=1, compression="zstd")
    publish_records(cluster, records, range_count=1, compression="zstd", output="other",
                    key="0:20:desc")
    reads = Reads(cluster, job)
    content, other_content = (storage.read_file(f"{output}/part-00000.dat.zst")
                              for output in ("output", "other"))
    for block_index, changed_content in list_frame_corruptions(random.Random(random_bytes), content,
                                                               other_content):
        storage.write_file("output/part-00000.dat.zst", changed_content)
        parcel_id = reads.get_parcel_id(block_index * BLOCK_BYTES // 100 + 1000)
        assert reads.count_failures() == reads.count_failures(prefix=parcel_id) == 2
        report = json.loads(cluster.run_command("verify", reads.url, "--output-only", "--json",
                                                expected_status=1).stdout)
        assert "part-00000.dat.zst" in report["problems"][0]


@pytest.fixture
def job(cluster):
    return publish_records(cluster, make_records(60_000), range_count=2)


@pytest.mark.all_storages
def test_flipped_bit_fails_only_the_reads_that_need_its_block(cluster, storage, job):
    reads = Reads(cluster, job)
    path = f"{job.output}/{read_manifest(job)['ranges'][0]['path']}"
    storage.write_file(path, flip_bit(storage.read_file(path), 1000 * 100 + 50))
    assert reads.count_failures(prefix=reads.get_parcel_id(1000)) == 2
    assert reads.count_failures(shard=(0, SHARD_COUNT)) == 2
    assert reads.count_failures(prefix=reads.get_parcel_id(25_000)) == 0
    assert reads.count_failures(shard=(2, SHARD_COUNT)) == 0


def test_exchanged_halves_are_detected(cluster, storage, job):
    reads = Reads(cluster, job)
    path = f"{job.output}/part-00000.dat"
    content = storage.read_file(path)
    half_bytes = len(content) // 200 * 100
    storage.write_file(path, content[half_bytes:] + content[:half_bytes])
    assert reads.count_failures() == reads.count_failures(shard=(0, SHARD_COUNT)) == 2
    assert "were moved" in cluster.run_command("verify", reads.url, expected_status=1).stderr


def test_changed_last_key_is_detected(cluster, storage, job):
    reads = Reads(cluster, job)
    entry = read_manifest(job)["ranges"][0]
    path = f"{job.output}/_manifest.json"
    storage.write_file(path, storage.read_file(path).replace(entry["last_key"].encode(),
                                                             entry["first_key"].encode()))
    assert reads.count_failures(prefix=reads.get_parcel_id(1000)) == 2


def test_files_of_another_output_are_detected_although_they_match_each_other(cluster, storage):
    records = make_records(10_000)
    job = publish_records(cluster, records, range_count=1)
    reads = Reads(cluster, job)
    publish_records(cluster, records, range_count=1, output="other", key="0:20:desc")
    for name in ("part-00000.dat", "_checksums-00000.bin"):
        storage.write_file(f"{job.output}/{name}", storage.read_file(f"other/{name}"))
    assert reads.count_failures() == 2


def test_removing_members_or_files_does_not_disable_the_checks(cluster, storage, job):
    reads = Reads(cluster, job)
    manifest = read_manifest(job)
    path = f"{job.output}/_manifest.json"
    old_members = remove_added_members(manifest)
    for members in [old_members, {**manifest, "ranges": old_members["ranges"]},
                    {**manifest, "program_version": "1.0.0"},
                    *({key: value for key, value in manifest.items() if key != name}
                      for name in manifest.keys() - old_members.keys())]:
        storage.write_file(path, json.dumps(members).encode())
        assert reads.count_failures(prefix=reads.get_parcel_id(0)) == 2
        assert "_manifest.json" in cluster.run_command("verify", reads.url,
                                                       expected_status=1).stderr

    storage.write_file(path, serialize_manifest({**manifest, "member_of_a_later_release": [1]}))
    assert reads.count_failures() == 0
    storage.delete_file(f"{job.output}/_checksums-00000.bin")
    assert reads.count_failures() == reads.count_failures(prefix=reads.get_parcel_id(0)) == 0
    for command, status in (("verify", 1), ("ranges", 0)):
        assert "_checksums-00000.bin is in the manifest but is missing" in cluster.run_command(
            command, reads.url, expected_status=status).stderr
    damage_range(job, 0, "corrupt")
    result = cluster.run_command("read", reads.url, expected_status=1)
    assert "block_digest=" in result.stderr and result.stdout == b""


def test_deeply_nested_manifest_is_refused_within_a_memory_limit(cluster, storage):
    storage.write_file("output/_manifest.json", b"[" * 30_000_000)
    process = cluster.start_process("read", storage.get_url("output"),
                                    prefix=() if USES_SANITIZER else ("prlimit", f"--data={2**28}"))
    assert process.wait_for_exit() == 1 and "_manifest.json" in process.read_log()
    with pytest.raises(rangesort.DataLossError, match="_manifest.json"):
        rangesort.SortedOutput(storage.get_url("output"))
