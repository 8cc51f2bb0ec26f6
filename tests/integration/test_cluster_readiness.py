"""`cluster --coordinator` is ready once its own workers have joined."""

import pytest

from support.process import wait_until


@pytest.mark.parametrize("can_start", [False, True])
def test_workers_of_other_hosts_do_not_make_a_cluster_ready(cluster, can_start):
    cluster.start(1)
    scratch_path = cluster.directory / "scratch"
    if not can_start:
        scratch_path.touch()
    host = cluster.start_process(
        "cluster", "--directory", cluster.directory / "host", *cluster.get_coordinator_option(),
        "--workers", 1, "--scratch", scratch_path)
    wait_until(lambda: "cluster ready" in host.read_log() or not host.is_running(),
               "the command reports readiness or exits")
    assert ("cluster ready" in host.read_log()) == can_start
    assert len(cluster.list_workers()) == 1 + can_start
