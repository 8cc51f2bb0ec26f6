"""`--compression columns`. test_compressed_output.py has what it shares with zstd."""

import json

import pytest

from support.checker import check_output
from support.column_frames import COLUMNS_OPTIONS, MAGIC, decode_file
from support.datasets import Dataset, make_scans
from support.outputs import get_output_url
from support.pending_files import list_pending_files
from support.records import Job, create_job, make_random_records, read_records
from support.zstd_files import ZSTD_OPTIONS, split_frames

pytestmark = pytest.mark.usefixtures("storage_environment")

RSS_LIMIT_BYTES = (16 + 32) * 2**20
RANGE_PATH = "output/part-00000.dat.rscol"


def generate_job(cluster, distribution="depot-files", size="3MB"):
    storage = cluster.storage
    summary = json.loads(cluster.run_command(
        "generate", "--json", "--output", storage.get_url("input"), "--size", size,
        "--distribution", distribution).stdout)
    records = read_records(storage, storage.list_files("input"))
    return Job(storage, records, key=summary["key"], options=("--ranges", 1, *COLUMNS_OPTIONS))


def get_stored_bytes(job):
    return sum(entry["size_bytes"] for entry in check_output(job)["ranges"])


@pytest.mark.parametrize("distribution", ["depot-files", "telemetry-files", "message-files"])
def test_output_is_smaller_than_with_zstd(cluster, distribution):
    job = generate_job(cluster, distribution)
    zstd_job = job.replace(output="zstd", options=("--ranges", 1, *ZSTD_OPTIONS))
    [worker] = cluster.start(1)
    for each_job in (job, zstd_job):
        cluster.run_job(each_job)
    assert get_stored_bytes(job) < 0.8 * get_stored_bytes(zstd_job)
    assert worker.get_peak_rss_bytes() <= RSS_LIMIT_BYTES


@pytest.mark.parametrize("record_size", [1, 8, 100, 5000, 65_536])
def test_any_records_are_stored_and_sorted_again(cluster, storage, record_size):
    records = make_random_records(3_000_000 // record_size, record_size)
    # The first half of the output compresses.
    half_count = len(records) // 2
    records[:half_count, 0] &= 127
    records[half_count:, 0] |= 128
    records[:half_count, record_size // 8 + 1:] &= 1
    job = create_job(storage, records, "--ranges", 1, *COLUMNS_OPTIONS, key="0:1")
    cluster.start(1)
    cluster.run_job(job)
    check_output(job)
    found_kinds = set()
    content = decode_file(storage.read_file(RANGE_PATH), found_kinds)
    assert "zstd" in found_kinds and ("bits" in found_kinds) == (8 <= record_size <= 5000)
    cluster.run_command("verify", get_output_url(job))
    cluster.run_client("submit", "--input", get_output_url(job), "--output", storage.get_url("raw"),
                       "--key", "0:1", "--stable", "--record-size", record_size)
    assert cluster.run_command("read", storage.get_url("raw")).stdout == content


def test_generated_files_are_input(cluster, storage):
    job = generate_job(cluster).replace(options=())
    cluster.run_command("generate", "--output", storage.get_url("columns"), "--size", "3MB",
                        "--distribution", "depot-files", *COLUMNS_OPTIONS)
    assert all(path.endswith(".dat.rscol") for path in storage.list_files("columns"))
    cluster.start(1)
    cluster.run_client("submit", "--input", storage.get_url("columns"), "--output",
                       get_output_url(job), "--key", job.key, "--stable")
    check_output(job)


def test_wrong_frame_of_the_encoder_is_never_stored(cluster):
    job = generate_job(cluster)
    [worker] = cluster.start(1, faults="frame.encode=eio@3+")
    cluster.run_job(job)
    assert worker.count_faults("frame.encode") == 1
    check_output(job)


@pytest.mark.parametrize("offset", [0, 5, 9, 13, 17, 5000, -1])
def test_damaged_frame_fails_every_reader(cluster, storage, offset):
    job = generate_job(cluster, size="1MB")
    cluster.start(1)
    cluster.run_job(job)
    content = bytearray(storage.read_file(RANGE_PATH))
    content[offset % len(split_frames(bytes(content))[0][0])] ^= 1
    storage.write_file(RANGE_PATH, bytes(content))
    url = get_output_url(job)
    assert cluster.run_command("read", url, expected_status=1).stdout == b""
    cluster.run_command("verify", url, "--output-only", expected_status=1)
    cluster.run_command("submit", *cluster.get_coordinator_option(), "--input", url, "--output",
                        storage.get_url("again"), "--key", job.key, expected_status=1)


@pytest.mark.all_storages
def test_dataset_has_late_files_corrections_and_copies_of_ranges(cluster, storage):
    cluster.start(1)
    dataset = Dataset(cluster)

    def deliver_file(name):
        records = make_scans()
        records[:, 22:28] = records[:, -6:]  # Distinct keys have only one order.
        records[:, 32:] = ord(" ")
        return dataset.deliver_file(f"day/{name}", records)

    deliver_file("a.dat")
    second = deliver_file("b.dat")
    dataset.run_sync(*COLUMNS_OPTIONS)
    late = deliver_file("c.dat")
    dataset.run_sync()
    corrected = deliver_file("a.dat")
    dataset.run_sync("--changed-files", "replace")
    paths = [path for path in storage.list_files("sorted")
             if "/part-" in path and not path.endswith(".sources")]
    assert len(paths) >= 3 and all(storage.read_file(path).startswith(MAGIC) for path in paths)
    storage.write_file("scans/day/copy.dat.rscol", storage.read_file(max(paths)))
    dataset.run_sync(expected_status=4)
    assert list_pending_files(dataset) == [("day/copy.dat.rscol", "overlapping")]
    dataset.check_records([corrected, second, late])


def test_text_is_refused(cluster, storage):
    storage.write_file("input/a.csv", b"id\n1\n")
    cluster.start(1)
    result = cluster.run_command(
        "submit", *cluster.get_coordinator_option(), "--input", storage.get_url("input"),
        "--output", storage.get_url("output"), "--input-format", "csv", "--key", "id",
        *COLUMNS_OPTIONS, expected_status=2)
    assert "compression=columns needs records of fixed width" in result.stderr
