"""What finished jobs keep in the coordinator's state."""

import contextlib
from pathlib import Path

from support.long_input_list import write_list_of_long_paths
from support.process import wait_until
from support.records import KEY


def test_state_does_not_keep_the_input_lists_of_finished_jobs(cluster):
    job_count = 10
    list_path = write_list_of_long_paths(cluster, 400)
    cluster.start_coordinator()
    for index in range(job_count):
        status = cluster.run_client("submit", "--input-list", list_path, "--key", KEY, "--detach",
                                    "--output", cluster.storage.get_url(f"output-{index}"))
        cluster.run_client("cancel", status["job_id"])
    state_directory = cluster.storage.root / "state"
    old_paths = set()
    for path in state_directory.iterdir():
        # The running coordinator renames temporary files, and deletes segments.
        with contextlib.suppress(FileNotFoundError):
            if path.stat().st_size > 10**6:
                old_paths.add(path)
    assert old_paths
    wait_until(lambda: cluster.sync_state_log() or not any(map(Path.exists, old_paths)),
               "a snapshot replaces the segments of the jobs")
    cluster.coordinators[0].kill()
    state_bytes = sum(path.stat().st_size for path in state_directory.iterdir())
    assert state_bytes < job_count * list_path.stat().st_size / 2
    cluster.coordinators[0].start()
    assert len(cluster.run_client("status")["jobs"]) == job_count
