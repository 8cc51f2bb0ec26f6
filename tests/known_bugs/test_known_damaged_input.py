"""Truncated, unfinished or misframed input that is sorted with status 0."""

import base64
import gzip
import hashlib
import mmap
import os

import pytest

from support.compressors import compress_zstd
from support.known_bug import expect_bug, mark_known_bug
from support.records import KEY, RECORD_SIZE, Job, make_random_records, make_records

CONTENT = make_records(1000).tobytes()
HALF_CONTENT = CONTENT[:len(CONTENT) // 2]


def run_sort(cluster, *options):
    storage = cluster.storage
    return cluster.run_command(
        "sort", "--input", storage.get_url("input"), "--output", storage.get_url("output"), "--key",
        KEY, "--workers", 1, "--memory", storage.worker_memory, *options, expected_status=None)


def check_refusal(cluster, name, *options):
    result = run_sort(cluster, *options)
    assert result.returncode == 0 or name in result.stderr, result.stderr
    with expect_bug():
        assert result.returncode != 0


@pytest.mark.parametrize(("name", "compress"), [
    pytest.param("a.dat", bytes, marks=mark_known_bug(788)),
    pytest.param("a.dat.gz", gzip.compress, marks=mark_known_bug(790)),
    pytest.param("a.dat.zst", compress_zstd, marks=mark_known_bug(790))])
def test_file_without_its_second_part_is_refused(cluster, storage, name, compress):
    storage.write_file(f"input/{name}", compress(HALF_CONTENT))
    check_refusal(cluster, name)


@mark_known_bug(791)
def test_upload_that_lacks_the_end_of_its_last_record_is_refused(cluster, storage):
    storage.write_file("input/a.dat", b"")
    with open(storage.root / "input/a.dat", "r+b") as file:
        os.posix_fallocate(file.fileno(), 0, len(CONTENT))
        file.write(CONTENT[:-30])
    check_refusal(cluster, "a.dat")


@mark_known_bug(794)
def test_random_records_of_twice_the_given_size_are_refused(cluster, storage):
    storage.write_file("input/a.dat", make_random_records(500, 2 * RECORD_SIZE).tobytes())
    check_refusal(cluster, "a.dat", "--record-size", RECORD_SIZE)


@mark_known_bug(601)
def test_repeated_command_applies_a_later_checksum_file(cluster, storage):
    storage.write_file("input/a.dat", HALF_CONTENT)
    assert run_sort(cluster).returncode == 0
    storage.write_file("input/SHA256SUMS",
                       f"{hashlib.sha256(CONTENT).hexdigest()}  a.dat\n".encode())
    result = run_sort(cluster)
    with expect_bug():
        assert result.returncode != 0 or "a.dat" in result.stderr


@mark_known_bug(602)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_checksum_in_the_metadata_of_an_object_is_applied(cluster, storage):
    storage.client.put_object(
        Bucket=storage.bucket, Key="input/a.dat", Body=HALF_CONTENT,
        Metadata={"md5chksum": base64.b64encode(hashlib.md5(CONTENT).digest()).decode()})
    check_refusal(cluster, "a.dat")


@mark_known_bug(795)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_object_hides_no_file_below_its_name(cluster, storage):
    storage.write_file("input/b.dat/part-0.dat", HALF_CONTENT)
    storage.write_file("input/b.dat", CONTENT[len(HALF_CONTENT):])
    assert storage.read_file("input/b.dat/part-0.dat") == HALF_CONTENT
    if run_sort(cluster).returncode == 0:
        content = cluster.run_command("read", storage.get_url("output")).stdout
        with expect_bug():
            assert len(content) == len(CONTENT)


@mark_known_bug(796)
def test_stalled_overwrite_gives_no_mixture_of_two_versions(cluster, storage):
    cluster.start(1)
    new_records = make_records(1000, seed=3)
    storage.write_file("input/a.dat", CONTENT)
    with open(storage.root / "input/a.dat", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:len(HALF_CONTENT)] = new_records[:500].tobytes()
        status = cluster.run_job(Job(storage, new_records, options=("--timeout", "60s")),
                                 expected_status=None)
    with expect_bug():
        assert status["state"] != "succeeded"
