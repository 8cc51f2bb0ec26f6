"""Open bugs that give a false warning of late files, or refuse a search for late outputs."""

import pytest

from support.checker import read_manifest
from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug
from support.namespace import Namespace
from support.reader_warnings import list_warnings

pytestmark = pytest.mark.usefixtures("storage_environment")


@mark_known_bug(177)
@pytest.mark.parametrize("case", ["empty", "deleted_original"])
def test_complete_night_gives_no_warning_after_its_late_job(cluster, storage, case):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.late_files"))
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    job = tree.create_job(["in"], "night", options=["--duplicate-files", "skip"])
    cluster.submit_job(job)
    coordinator.wait_for_fault("coordinator.late_files", "block")
    tree.write_files("in/c.dat")
    tree.write_records("in/b.dat", tree.records["in/c.dat"][:0 if case == "empty" else None])
    gate.open()
    tree.submit(job, expected_status=0)
    assert read_manifest(job)["late_files"] == [tree.get_url("in/b.dat"), tree.get_url("in/c.dat")]
    if case == "deleted_original":
        storage.delete_file("in/b.dat")
    tree.sort(["in"], "night-late-1", ["in/c.dat"], ["--exclude-sorted", tree.get_url("night")])
    warnings = list_warnings(cluster, tree.get_url("night"), tree.get_url("night-late-1"))
    with expect_bug():
        assert warnings == []


@mark_known_bug(173)
def test_link_may_be_on_a_mount_that_the_coordinator_has_lost(cluster, storage):
    server_host = cluster.enter_context(Namespace("mount"))
    client_host = cluster.enter_context(Namespace("mount"))
    home_path = storage.root / "home"
    server_host.mount_tmpfs(home_path, 1_000_000)
    cluster.prefix = server_host.prefix
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    tree.sort(["in"], "sorted/night", ["in/a.dat"])
    server_host.run_command("umount", "--lazy", home_path)
    client_host.run_command("mount", "-t", "tmpfs", "tmpfs", home_path)
    client_host.run_command("ln", "-s", "../sorted/night", home_path / "night")
    cluster.prefix = client_host.prefix
    tree.write_files("in/b.dat")
    job = tree.create_job(["in"], "result", options=["--exclude-sorted", home_path / "night"])
    result = cluster.run_command("submit", *cluster.get_coordinator_option(), *job.get_options(),
                                 "--connect-timeout", "3s", expected_status=None)
    assert result.returncode == 0 or "is no longer mounted" in result.stderr
    with expect_bug():
        assert result.returncode == 0
