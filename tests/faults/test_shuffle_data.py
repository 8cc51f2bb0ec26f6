"""Runs that are damaged on disk or in transit while their holder stays alive."""

import os

import pytest

from support.gated_job import GatedJob
from support.records import RECORD_SIZE


def flip_bit(path):
    with open(path, "r+b") as file:
        offset = file.seek(path.stat().st_size // 2)
        os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ 1]), offset)


def truncate_file(path):
    os.truncate(path, path.stat().st_size // 2 // RECORD_SIZE * RECORD_SIZE)


def zero_page(path):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes(4096), path.stat().st_size // 2)


def overwrite_with_other_run(path):
    path.write_bytes(next(other for other in path.parent.iterdir()
                          if other != path and other.suffix == path.suffix).read_bytes())


@pytest.mark.all_storages
@pytest.mark.parametrize(
    "damage_file", [flip_bit, zero_page, truncate_file, overwrite_with_other_run, os.unlink])
def test_only_the_damaged_run_is_regenerated(cluster, damage_file):
    gated = GatedJob(cluster, first_occurrence=1)
    holder, *_ = gated.add_workers(3)
    gated.run_to_gate()
    damage_file(holder.list_run_files()[0])
    status = gated.run_to_success()
    gated.check_repeated_work(status, map_count=1)
    [event] = gated.list_events("run_lost")
    assert cluster.get_worker_status(holder)["worker_id"] in event["message"]
    assert status["workers"]["lost"] == 0


def test_scratch_is_deleted_under_a_live_worker(cluster):
    gated = GatedJob(cluster, first_occurrence=1)
    [holder] = gated.add_workers(1)
    gated.run_to_gate()
    holder.wipe_scratch()
    status = gated.run_to_success()
    assert status["maps"]["reruns"] == status["maps"]["total"]


@pytest.mark.all_storages
@pytest.mark.parametrize("offset_bytes", [20, 50_000], ids=["handshake", "payload"])
def test_bit_flip_in_transit_is_fetched_again(cluster, offset_bytes):
    gated = GatedJob(cluster)
    [holder] = gated.add_workers(1, proxied=True)
    reducers = gated.add_workers(2)
    holder.fetch_proxy.flip_bit(offset_bytes)
    gated.check_repeated_work(gated.run_to_success())
    assert holder.fetch_proxy.flipped_bit_count == 1
    assert any(holder.fetch_proxy.address in reducer.read_log() for reducer in reducers)
