"""`submit --detach` for a job that can only publish an earlier decision."""

import pytest

from support.checker import check_output
from support.commits import pause_leader_in_publication
from support.records import create_job, make_records


@pytest.mark.parametrize("change", ["none", "late_file", "deleted_file"])
def test_detached_command_succeeds_only_if_the_decided_commit_has_its_input(cluster, storage,
                                                                            change):
    job = create_job(storage, make_records(1000))
    leader, job_id = pause_leader_in_publication(cluster, job, "publish.manifest")
    storage.write_file("output/README", b"written by another program")
    cluster.start_coordinator()
    assert cluster.wait_for_job(job_id, expected_status=3)["error"]["code"] == "commit_unknown"
    storage.delete_file("output/README")
    leader.kill()
    if change == "deleted_file":
        storage.delete_file("input/scans-000001.dat")
    elif change == "late_file":
        storage.write_file("input/late.dat", make_records(10, seed=7).tobytes())
    cluster.start(1)
    result = cluster.run_command("submit", "--detach", *cluster.get_coordinator_option(),
                                 *job.get_options(), expected_status=None)
    assert (result.returncode, result.stdout.decode()) == (
        (1, "") if change == "deleted_file" else (0, f"{job_id}\n")), result.stderr
    cluster.wait_for_job(job_id)
    check_output(job)
