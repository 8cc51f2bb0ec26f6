"""A drain must move the prepared runs of a job that has then failed as scratch_exhausted.

The operator replaces the worker by one with a larger disk. With --control, the drain precedes the
command that would have failed.
"""

from common import require
from harness import create_records, run_script


def write_files(cluster, indexes):
    for index in indexes:
        cluster.write_file(f"input/{index}.dat", create_records(80_000, index))


def run_test(cluster, is_control):
    write_files(cluster, range(4))
    cluster.start_coordinator()
    old_worker = cluster.start_worker("old", "--scratch-limit", "50MB")
    status, prepared_job = cluster.submit_job("input", "output", "--prepare")
    require(status == 0, f"submit --prepare exited with status={status}")
    write_files(cluster, range(4, 8))
    if not is_control:
        error = cluster.submit_job("input", "output")[1]["error"] or {}
        require(error.get("code") == "scratch_exhausted", f"the job ended with error={error}")
    cluster.start_worker("new")
    require(cluster.run_command("drain", old_worker.worker_id, "--wait")[0] == 0, "drain failed")
    moved_bytes = next(worker["scratch_used_bytes"] for worker in cluster.list_workers()
                       if worker["state"] == "alive")
    status, job = cluster.submit_job("input", "output")
    require(status == 0, f"submit exited with status={status}")
    rerun_count = job["maps"]["reruns"]
    return rerun_count > 0, (
        f"after the drain, the new worker had scratch_used_bytes={moved_bytes}; "
        f"rerun_count={rerun_count} of prepared map_count={prepared_job['maps']['total']}")


run_script(run_test)
