"""Reducers whose runs are not in the page cache."""

import contextlib
import json
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.checker import check_output
from support.gated_job import GatedJob
from support.process import wait_until
from support.records import Job, create_job, make_records, read_records


def evict_runs(worker):
    for path in worker.list_run_files():
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def count_read_bytes(workers, counter_name="read_bytes"):
    """`read_bytes` come from a disk, and `rchar` also from the page cache or a socket."""
    return sum(int(re.search(rf"^{counter_name}: (\d+)",
                             Path(f"/proc/{worker.pid}/io").read_text(),
                             re.MULTILINE)[1]) for worker in workers)


@pytest.fixture(autouse=True)
def require_page_cache(tmp_path):
    with open(tmp_path / "file", "w+b", buffering=0) as file:
        file.write(bytes(1))
        os.fdatasync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        try:
            os.preadv(file.fileno(), [bytearray(1)], 0, os.RWF_NOWAIT)
        except BlockingIOError:
            return
        except OSError:
            pytest.skip("the temporary directory is in memory, or does not support RWF_NOWAIT")


@pytest.mark.parametrize("range_count", [8, 200])
def test_runs_are_read_once_while_the_page_cache_keeps_nothing(cluster, range_count):
    job = create_job(cluster.storage, make_records(1_000_000), "--ranges", range_count)
    gated = GatedJob(cluster, first_occurrence=1, job=job)
    verify_gate = cluster.create_gate()  # Separates the reads of the output from those of runs.
    workers = gated.add_workers(2, faults=verify_gate.make_rule("verify.start"))
    gated.run_to_gate()
    for worker in workers:
        evict_runs(worker)
    stored_bytes = sum(path.stat().st_size for worker in workers
                       for path in worker.list_run_files())
    initial_bytes = count_read_bytes(workers)
    gated.gate.open()
    with ThreadPoolExecutor() as executor:
        commit = executor.submit(gated.wait_for_status, lambda status: status["phase"] == "commit")
        while not commit.done():
            for worker in workers:
                evict_runs(worker)
    commit.result()
    read_bytes = count_read_bytes(workers) - initial_bytes
    initial_requested_bytes = count_read_bytes(workers, "rchar")
    verify_gate.open()
    assert gated.run_to_success()["maps"]["reruns"] == 0
    assert 0.9 < read_bytes / stored_bytes < 1.5
    # The commit reads the output once, and nothing else.
    output_bytes = job.records.size
    assert count_read_bytes(workers) - initial_bytes - read_bytes < 1.1 * output_bytes
    requested_bytes = count_read_bytes(workers, "rchar") - initial_requested_bytes
    assert output_bytes <= requested_bytes < 1.1 * output_bytes


@pytest.mark.parametrize("useless_sample", [False, True])
@pytest.mark.parametrize("distribution", ["scan-events", "uniform", "single-key", "counter-ids"])
def test_rebalancing_reads_at_most_2_percent_of_evicted_runs(cluster, distribution, useless_sample):
    storage = cluster.storage
    summary = json.loads(cluster.run_command(
        "generate", "--json", "--output", storage.get_url("input"), "--size", "60MB",
        "--distribution", distribution).stdout)
    paths = [path for path in storage.list_files("input") if "/_" not in path]
    job = Job(storage, read_records(storage, paths, summary["record_size"]), key=summary["key"],
              options=("--ranges", 12))
    cluster.start_coordinator(faults="coordinator.sample=eio" if useless_sample else "")
    gated = GatedJob(cluster, first_occurrence=1, job=job)
    query_gate = cluster.create_gate()
    [worker] = gated.add_workers(1, faults=query_gate.make_rule("query.start"))
    gated.submit()
    worker.wait_for_fault("query.start", "block")
    evict_runs(worker)
    stored_bytes = sum(path.stat().st_size for path in worker.list_run_files())
    initial_bytes = count_read_bytes([worker])
    query_gate.open()
    worker.wait_for_fault("reduce.start", "block")
    assert count_read_bytes([worker]) - initial_bytes <= 0.02 * stored_bytes
    gated.run_to_success()
    assert count_read_bytes([worker]) - initial_bytes > 0.9 * stored_bytes


def test_disk_probes_are_counted_for_the_maintenance_thread(cluster):
    """bench/cluster/worker_cgroups.py subtracts that thread's reads from those of the runs."""
    [worker] = cluster.start(1, faults="scratch.probe=sleep:0")
    wait_until(lambda: worker.count_faults("scratch.probe") > 2, "two probes have finished")
    [thread] = [path for path in Path(f"/proc/{worker.pid}/task").iterdir()
                if (path / "comm").read_text() == "maintenance\n"]
    assert int((thread / "io").read_text().split("read_bytes:")[1].split()[0]) >= 2 * 4096


def test_runs_are_not_mapped(cluster):
    """Older kernels would keep the page tables of a mapping until the end of the job."""
    gated = GatedJob(cluster, point="reduce.done", first_occurrence=1)
    [worker] = gated.add_workers(1)
    gated.run_to_gate()
    worker.pause()  # It could close a descriptor between the listing and readlink.
    assert any(os.readlink(path).endswith(".run")
               for path in Path(f"/proc/{worker.pid}/fd").iterdir())
    assert ".run" not in Path(f"/proc/{worker.pid}/maps").read_text()
    worker.resume()
    gated.run_to_success()


def list_system_calls(group):
    lines = subprocess.run(["systemd-analyze", "syscall-filter", group], capture_output=True,
                           text=True, check=True).stdout.splitlines()[1:]
    names = {line.strip() for line in lines if "#" not in line}
    return names.union(*(list_system_calls(name) for name in names if name.startswith("@")))


def test_worker_makes_only_the_system_calls_that_systemd_allows_a_service(cluster):
    job = create_job(cluster.storage, make_records(100_000))
    trace_path = cluster.directory / "logs/system_calls.txt"
    gate = cluster.create_gate()
    cluster.start_coordinator()
    prefix = ("strace", "--daemonize", "--follow-forks", "--output-append-mode", "-o", trace_path)
    workers = [cluster.start_worker(faults=gate.make_rule("reduce.start"), prefix=prefix)
               for _ in range(2)]
    cluster.wait_for_workers()
    job_id = cluster.submit_job(job)
    for worker in workers:
        worker.wait_for_fault("reduce.start")
        evict_runs(worker)
    gate.open()
    cluster.wait_for_job(job_id)
    check_output(job)
    names = set(re.findall(r"^\d+ +(\w+)\(", trace_path.read_text(), re.MULTILINE))
    assert names - list_system_calls("@system-service") == set()
    assert "preadv" in names
