"""The duplicate check can take minutes, so it must not block the coordinator."""

from support.inputs import InputTree


def test_coordinator_runs_during_the_duplicate_check(cluster):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.duplicate_check"))
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    tree.write_records("in/b.dat", tree.records["in/a.dat"])
    job = tree.create_job(["in"])
    job_id = cluster.submit_job(job)
    coordinator.wait_for_fault("coordinator.duplicate_check", "block")
    assert cluster.get_status(job_id)["state"] == "running"
    gate.open()
    assert b"input_duplicate" in tree.submit(job, expected_status=1).stdout
