"""Defaults in a container. A mount namespace supplies the cgroup files, so nothing is enforced."""

import json

import pytest

from support.checker import check_output
from support.namespace import Namespace
from support.records import create_job, make_records

MEBIBYTE = 2**20
CGROUP_ROOT = "/sys/fs/cgroup"


@pytest.fixture(params=["v1", "v2"])
def set_limits(request, cluster):
    """Returns a function that sets the limits that the cluster's processes see."""
    namespace = cluster.enter_context(Namespace("mount"))
    namespace.run_command("mount", "-t", "tmpfs", "tmpfs", CGROUP_ROOT)
    cluster.prefix = namespace.prefix

    def write_limit_files(memory_bytes, cpu_count):
        quota_us = int(cpu_count * 100_000)
        files = {"v1": {"memory/memory.limit_in_bytes": memory_bytes,
                        "cpu/cpu.cfs_quota_us": quota_us, "cpu/cpu.cfs_period_us": 100_000},
                 "v2": {"memory.max": memory_bytes, "cpu.max": f"{quota_us} 100000"}}
        for name, content in files[request.param].items():
            path = namespace.resolve_path(CGROUP_ROOT) / name
            path.parent.mkdir(exist_ok=True)
            path.write_text(f"{content}\n")

    return write_limit_files


def start_default_worker(cluster, *options):
    """Returns the process of a worker, and its status once it has joined."""
    cluster.start_coordinator()
    worker = cluster.start_process("worker", *cluster.get_coordinator_option(),
                                   "--scratch", cluster.directory / "scratch", *options)
    cluster.workers.append(worker)
    cluster.wait_for_workers()
    return worker, cluster.get_worker_status(worker)


@pytest.mark.parametrize("memory_mebibytes, cpu_count", [(600, 64), (2048, 0.5)])
def test_sort_starts_as_many_workers_as_the_limits_allow(cluster, storage, set_limits,
                                                         memory_mebibytes, cpu_count):
    set_limits(memory_mebibytes * MEBIBYTE, cpu_count)
    job = create_job(storage, make_records(1000))
    result = cluster.run_command("sort", *job.get_options(), "--dry-run", "--json")
    assert json.loads(result.stdout)["worker_count"] == 1
    assert "memory limit" not in result.stderr


def test_default_memory_fits_in_a_small_container(cluster, storage, set_limits):
    set_limits(200 * MEBIBYTE, 1)
    _, status = start_default_worker(cluster)
    assert status["memory_bytes"] == 100 * MEBIBYTE
    job = create_job(storage, make_records(10_000))
    cluster.run_job(job)
    check_output(job)


def test_worker_follows_the_cpu_quota_and_warns_of_excess_memory(cluster, set_limits):
    set_limits(600 * MEBIBYTE, 0.5)
    worker, status = start_default_worker(cluster, "--memory", "1GiB")
    assert (status["thread_count"], status["cpu_count"]) == (1, 1)
    assert "exceeds the cgroup's memory limit of 600" in worker.read_log()
