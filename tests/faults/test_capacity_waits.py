"""Jobs whose large workers are drained. src/scheduler/capacity_test.cc covers the timeouts."""

import numpy as np

from support.checker import check_output
from support.compressors import compress_zstd
from support.gated_job import GatedJob
from support.records import Job, create_job, make_random_records

KEY = "0:10"


def drain_worker(cluster, worker):
    cluster.run_client("drain", cluster.get_worker_status(worker)["worker_id"])


def test_job_names_the_memory_that_only_a_draining_worker_has(cluster):
    records = make_random_records(1_200_000)
    # Only a worker of 128 MiB can decode a zstd window of 32 MiB.
    for index, part in enumerate(np.array_split(records, 6)):
        cluster.storage.write_file(f"input/{index}.dat.zst",
                                   compress_zstd(part.tobytes(), "--long=25"))
    gated = GatedJob(cluster, "map.done", 2, Job(cluster.storage, records, key=KEY))
    cluster.start(2, memory="32MiB")
    [large_worker] = gated.add_workers(1, memory="128MiB")
    gated.submit()
    gated.wait_for_status(lambda status: status["maps"]["completed"]
                          and large_worker.count_faults("map.done", "block"))
    drain_worker(cluster, large_worker)
    gated.gate.open()
    gated.wait_for_status(lambda status: "raise --memory" in (status["blocked_reason"] or ""))
    cluster.start_worker(memory="128MiB")
    cluster.wait_for_job(gated.job_id)
    check_output(gated.job)
    assert large_worker.wait_for_exit() == 0


def test_commit_compares_a_resent_file_without_the_large_worker(cluster):
    records = make_random_records(1_500_000)
    job = create_job(cluster.storage, records, "--ranges", 1, key=KEY, file_count=1)
    small_file = make_random_records(1000, seed=2)
    cluster.storage.write_file("input/small.dat", small_file.tobytes())
    gated = GatedJob(cluster, "reduce.done", 1,
                     job.replace(records=np.vstack([records, small_file])))
    [large_worker] = gated.add_workers(1, memory="128MiB")
    gated.submit()
    large_worker.wait_for_fault("reduce.done", "block")
    for path in cluster.storage.list_files("input"):
        cluster.storage.write_file(path, cluster.storage.read_file(path))
    drain_worker(cluster, large_worker)
    gated.gate.open()
    gated.wait_for_status(lambda status: status["phase"] == "commit")
    cluster.start_worker(memory="16MiB")
    status = cluster.wait_for_job(gated.job_id)
    assert status["reexecuted_bytes"] > 0 and status["changed_files"] == []
    check_output(gated.job)
