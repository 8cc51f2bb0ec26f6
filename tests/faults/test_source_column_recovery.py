"""Recomputed runs give each record the source that the lost ones gave it."""

import numpy as np
import pytest

from support.compressors import compress_gzip, make_compressible_records
from support.datasets import Dataset
from support.gated_job import RANGE_COUNT, SLOTS_PER_WORKER
from support.process import wait_until

NIGHT = "2027-03-01"


def sync_with_lost_holder(cluster, dataset, finished_range_count):
    """Returns the job's status."""
    gate = cluster.create_gate()
    [holder] = cluster.start(1, faults=gate.make_rule("reduce.start", finished_range_count + 1))
    sync = dataset.start_sync()
    wait_until(lambda: holder.count_faults("reduce.start", "block") == SLOTS_PER_WORKER,
               "both slots block")
    holder.destroy()
    cluster.start(2)
    assert sync.wait_for_exit() == 0
    [status] = cluster.run_client("status")["jobs"]
    assert status["reduces"]["reruns"] == 0
    return status


def check_withdrawal(dataset, parts, path):
    """`path` is that of the second of `parts`."""
    dataset.withdraw_file(path)
    dataset.check_records([parts[0], *parts[2:]])


@pytest.mark.parametrize("coordinator_options", [(), ("--force-map-merge",)],
                         ids=["one-load", "several-loads"])
def test_partial_copy_of_a_run_of_many_files(cluster, coordinator_options):
    cluster.start_coordinator(*coordinator_options)
    dataset = Dataset(cluster, "--ranges", RANGE_COUNT)
    parts = np.split(make_compressible_records(240_000), 60)
    for index, part in enumerate(parts):
        dataset.deliver_file(f"{NIGHT}/{index:02}.dat", part)
    status = sync_with_lost_holder(cluster, dataset, RANGE_COUNT * 3 // 4)
    assert 0 < status["maps"]["reruns"] == status["maps"]["total"] < len(parts) / 4
    check_withdrawal(dataset, parts, f"{NIGHT}/01.dat")


def test_segments_of_compressed_files(cluster):
    dataset = Dataset(cluster, "--ranges", RANGE_COUNT)
    parts = np.split(make_compressible_records(240_000), [500, 100_000, 100_500, 200_000])
    for index, part in enumerate(parts):
        cluster.storage.write_file(dataset.get_file_path(f"{NIGHT}/{index}.dat.gz"),
                                   compress_gzip(part.tobytes()))
    status = sync_with_lost_holder(cluster, dataset, 0)
    assert status["maps"]["reruns"] > status["maps"]["total"]
    check_withdrawal(dataset, parts, f"{NIGHT}/1.dat.gz")
