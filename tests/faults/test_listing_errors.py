"""I/O errors of a mount in the coordinator's listings, which a job outlasts."""

import pytest

from support.checker import check_output
from support.process import wait_until
from support.records import create_job, make_records


def start_traced_coordinator(cluster, path, system_call, injection):
    trace_path = cluster.directory / "logs/system_calls.txt"
    coordinator = cluster.start_coordinator(prefix=(
        "strace", "--daemonize", "--follow-forks", "-o", trace_path, f"--trace={system_call}",
        f"--trace-path={path}", f"--inject={system_call}:{injection}"))
    return coordinator, trace_path


@pytest.mark.parametrize("system_call, error", [("statx", "ENOTCONN"), ("openat", "EIO")])
@pytest.mark.parametrize("point", ["coordinator.seal_listing", "coordinator.late_files"])
def test_job_outlasts_an_outage_in_a_listing_of_its_input(cluster, storage, point, system_call,
                                                          error):
    job = create_job(storage, make_records(1000))
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule(point))
    cluster.start(1)
    job_id = cluster.submit_job(job)
    coordinator.wait_for_fault(point)
    coordinator.kill()
    cluster.coordinators.clear()
    traced, trace_path = start_traced_coordinator(cluster, storage.root / "input", system_call,
                                                  f"error={error}")
    wait_until(lambda: trace_path.read_text().count("(INJECTED)") > 1
               or cluster.get_status(job_id)["state"] != "running", "a second error, or the end")
    assert "(INJECTED)" in trace_path.read_text()
    assert cluster.get_status(job_id)["state"] == "running"
    traced.kill()
    coordinator.start()
    assert cluster.wait_for_job(job_id)["input_warning"] is None
    check_output(job)
