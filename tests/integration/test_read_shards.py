"""Reads of a replaced or deleted output, and shards of a parcel whose id has two paddings."""

import itertools
import shutil
import subprocess

import numpy as np
import pytest

import rangesort
from support.cluster import BINARY
from support.outputs import get_output_url, pin_urls, publish_records
from support.records import make_records, sort_records
from test_billing import run_example

pytestmark = pytest.mark.usefixtures("storage_environment")


@pytest.mark.all_storages
def test_shard_of_pinned_url_fails_once_the_night_is_sorted_again(cluster, storage):
    job = publish_records(cluster, make_records(1000))
    url = get_output_url(job)
    [pinned_url] = cluster.run_command("read", url, "--list-outputs").stdout.decode().splitlines()
    assert rangesort.SortedOutput(url).pinned_urls == [pinned_url]
    result = cluster.run_command("read", url, "--shard", "0/2", expected_status=2)
    assert result.stdout == b"" and "--list-outputs" in result.stderr
    with pytest.raises(ValueError, match="pinned_urls"):
        rangesort.SortedOutput(url).read_records(shard=(0, 2))
    first_shard = cluster.run_command("read", pinned_url, "--shard", "0/2").stdout
    second_shard = b"".join(rangesort.SortedOutput(pinned_url).read_records(shard=(1, 2)))
    assert first_shard + second_shard == sort_records(job.records, job.key).tobytes()

    storage.delete_directory(job.output)
    publish_records(cluster, make_records(1500))
    result = cluster.run_command("read", pinned_url, "--shard", "1/2", expected_status=2)
    assert result.stdout == b"" and "was replaced" in result.stderr
    with pytest.raises(ValueError, match="was replaced"):
        rangesort.SortedOutput(pinned_url)


def make_id_records(parcel_ids, seed):
    records = make_records(len(parcel_ids), seed=seed)
    records[:, :20] = np.frombuffer(b"".join(parcel_ids), np.uint8).reshape(-1, 20)
    return records


def read_shards(cluster, urls, shard_count):
    """Returns the records of each shard, on which both readers agree."""
    urls = pin_urls(cluster, *urls)
    output = rangesort.SortedOutput(*urls)
    shards = [list(output.read_records(shard=(index, shard_count))) for index in range(shard_count)]
    for index, shard in enumerate(shards):
        assert cluster.run_command("read", *urls, "--shard",
                                   f"{index}/{shard_count}").stdout == b"".join(shard)
    return shards


@pytest.mark.parametrize("key", ["0:20", "0:20:desc"])
@pytest.mark.parametrize("has_late_output", [False, True])
def test_shard_does_not_divide_a_parcel_with_two_paddings(cluster, key, has_late_output):
    paddings = [b"\0", b" "] if "desc" in key else [b" ", b"\0"]
    parts = [make_id_records([f"JD{number}".encode().ljust(20, padding) for number in range(15)],
                             seed=2 * index) for index, padding in enumerate(paddings)]
    jobs = [publish_records(cluster, records, 1, key=key, directory=f"input-{name}", output=name)
            for name, records in zip(["night", "night-late-1"],
                                     parts if has_late_output else [np.concatenate(parts)])]
    shards = read_shards(cluster, list(map(get_output_url, jobs)), 6)
    assert all(shards)
    assert b"".join(itertools.chain(*shards)) == sort_records(np.concatenate(parts), key).tobytes()
    assert sum(len({record[:20].rstrip(b" \0") for record in shard}) for shard in shards) == 15


@pytest.mark.parametrize("key", ["0:20", "0:20:bytes:desc"])
def test_shard_does_not_divide_a_parcel_with_spaces_and_then_nul_bytes(cluster, key):
    ids = [f"JD{number}".encode().ljust(width).ljust(20, b"\0")
           for number in range(15) for width in (0, 12, 19, 20)]
    records = make_id_records(ids, 3)
    url = get_output_url(publish_records(cluster, records, 1, key=key))
    shards = read_shards(cluster, [url], 7)
    assert b"".join(itertools.chain(*shards)) == sort_records(records, key).tobytes()
    assert sum(len({record[:20].rstrip(b" \0") for record in shard}) for shard in shards) == 15


@pytest.mark.parametrize("key", ["0:20", "0:20:bytes:desc"])
def test_key_matches_every_mixture_of_paddings(cluster, key):
    ids = [b"JD1".ljust(20), b"JD1".ljust(20, b"\0"), b"JD1".ljust(19) + b"\0", b"JD1\0".ljust(20)]
    other_ids = [b"JD".ljust(20), b"JD1 x".ljust(20), b"JD1\0\1".ljust(20), b"JD10".ljust(20)]
    url = get_output_url(publish_records(cluster, make_id_records((ids + other_ids) * 3, 1), 3,
                                         key=key))
    records = list(rangesort.SortedOutput(url).read_records(key="JD1"))
    assert cluster.run_command("read", url, "--key", "JD1").stdout == b"".join(records)
    assert sorted(record[:20] for record in records) == sorted(ids * 3)


def test_example_writes_one_row_for_a_parcel_with_several_paddings(cluster, tmp_path):
    ids = [b"JD1".ljust(20), b"JD1".ljust(20, b"\0"), b"JD1 ".ljust(20, b"\0"),
           b"\1".ljust(20), b"JD1\0".ljust(20), b"K#".ljust(20), b"K#".ljust(20, b"\0")]
    job = publish_records(cluster, make_id_records(ids, 1), 1)
    assert run_example(cluster, job, tmp_path / "totals.csv", 2).returncode == 0
    assert (tmp_path / "totals.csv").read_text().split()[1:] == [
        f"0x{ids[3].hex()},1", "JD1,4", "0x4b23,2"]


def test_value_between_two_paddings_is_in_one_shard(cluster):
    records = make_id_records([b"JD".ljust(20, padding) for padding in (b"\0", b"\1", b" ")], 1)
    url = get_output_url(publish_records(cluster, records, 1))
    assert read_shards(cluster, [url], 3) == [[record.tobytes()] for record in records]


def test_read_of_an_output_that_is_deleted_meanwhile_exits_with_status_1(cluster):
    url = get_output_url(publish_records(cluster, make_records(1_200_000), range_count=16))
    with subprocess.Popen([BINARY, "read", url], stdout=subprocess.PIPE,
                          env=cluster.environment) as reader:
        assert reader.stdout.read(1)
        shutil.rmtree(url)
        assert len(reader.stdout.read()) < 119_000_000
    assert reader.returncode == 1


@pytest.mark.parametrize("key", ["0:20", "0:20:desc"])
def test_shard_does_not_divide_a_blank_id_with_two_paddings(cluster, key):
    records = make_id_records([b" " * 20, b"\0" * 20] * 5, 1)
    url = get_output_url(publish_records(cluster, records, 1, key=key))
    assert sorted(map(len, read_shards(cluster, [url], 2))) == [0, 10]


def test_late_output_that_is_a_symbolic_link_moves_no_record(cluster, storage):
    first_url, _ = (get_output_url(publish_records(
        cluster, make_id_records([f"{name}{number:02}".encode().ljust(20) for number in range(20)],
                                 seed), 1, directory=f"input-{name}", output=name))
                    for name, seed in [("night", 1), ("target", 3)])
    first_shard, _ = read_shards(cluster, [first_url], 2)
    (storage.root / "night-late-1").symlink_to("target")
    assert read_shards(cluster, [first_url, f"{first_url}-late-1"], 2)[0] == first_shard
