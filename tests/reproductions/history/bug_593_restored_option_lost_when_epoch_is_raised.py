"""`--restored` must stop a queued job although the running workers have seen a later epoch.

The coordinator is restarted twice after the backup. --control leaves out those restarts. Only the
second job of the queue is judged, so the result does not depend on the running job's fate.
"""
# mark: large

import os
import random
import shutil
import time

from common import require, wait_until
from harness import create_records, run_script, stop_process

WORKER_COUNT = 24
MAX_RESTORE_COUNT = 40
STATE_URL = "s3://data/state"


def list_keys(store):
    pages = store.get_paginator("list_objects_v2").paginate(Bucket="data", Prefix="state/")
    return [entry["Key"] for page in pages for entry in page.get("Contents", [])]


def count_alive_workers(cluster):
    return sum(worker["state"] == "alive" for worker in cluster.list_workers())


def run_test(cluster, is_control):
    store = cluster.start_store()
    cluster.write_file("input/scans.dat", create_records(20_000, seed=1))
    coordinator = cluster.start_coordinator(state=STATE_URL)
    replies = [cluster.submit_job("input", name, "--detach") for name in ("first", "second")]
    require(all(status == 0 for status, _ in replies), "a submission failed")
    job_id = replies[1][1]["job_id"]
    stop_process(coordinator)
    backup = {
        key: store.get_object(Bucket="data", Key=key)["Body"].read() for key in list_keys(store)}
    coordinator = cluster.start_coordinator(state=STATE_URL)
    for _, job in reversed(replies):
        require(cluster.run_command("cancel", job["job_id"])[0] == 0, "cancel failed")
    for index in range(WORKER_COUNT):
        cluster.start_worker(f"worker-{index}", memory="16MiB")
    for _ in range(0 if is_control else 2):
        stop_process(coordinator)
        coordinator = cluster.start_coordinator(state=STATE_URL)
        wait_until(lambda: count_alive_workers(cluster) == WORKER_COUNT, "the workers")

    for restore_count in range(1, MAX_RESTORE_COUNT + 1):
        stop_process(coordinator)
        # A write of the killed coordinator may still be applied. The random part varies the phase
        # of the workers' reconnection attempts, which are 200 ms apart.
        time.sleep(random.uniform(0.3, 0.5))
        shutil.rmtree(cluster.get_path("first"), ignore_errors=True)
        for key in list_keys(store):
            store.delete_object(Bucket="data", Key=key)
        for key, content in backup.items():
            store.put_object(Bucket="data", Key=key, Body=content)
        coordinator = cluster.start_coordinator("--restored", state=STATE_URL)
        wait_until(lambda: count_alive_workers(cluster) == WORKER_COUNT, "the workers")
        job = wait_until(lambda: (job := cluster.get_job(job_id))["state"] not in (
            "queued", "running") and job, "the end of the job")
        is_published = os.path.exists(cluster.get_path("second/_manifest.json"))
        if is_published:
            break
    return is_published, (
        f"restore_count={restore_count}: the cancelled job has state={job['state']} "
        f"error={(job['error'] or {}).get('code')} is_published={is_published}")


run_script(run_test)
