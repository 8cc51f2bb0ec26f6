"""Open bugs of coordinators that share one file of known mounts."""

import pytest

from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug
from support.namespace import Namespace
from support.process import wait_until


@mark_known_bug(7)
@pytest.mark.parametrize("has_mount_point", [True, False], ids=["other_host", "renamed_host"])
def test_unused_mount_of_another_owner_refuses_a_glob_only_on_its_host(
        cluster, storage, has_mount_point):
    """Either host may find the mount point empty or missing, so each case is also the other."""
    tree = InputTree(cluster)
    tree.write_files("mnt/depot/night/a.dat")
    mount_point = storage.root / "mnt/scratch"
    cluster.reserve_standby_address()
    with Namespace("mount") as other_host:
        other_host.mount_tmpfs(mount_point, 1_000_000)
        other_coordinator = cluster.start_coordinator(prefix=other_host.prefix)
        wait_until(lambda: any(f"{mount_point}\t" in path.read_text()
                               for path in (cluster.directory / ".local").rglob("mounts-*")),
                   "the mount is saved")
        other_coordinator.kill()
    if not has_mount_point:
        mount_point.rmdir()
    cluster.start_coordinator()
    cluster.start(1)
    job = tree.create_job(["mnt/*/night"], "result")
    result = cluster.run_command("submit", *cluster.get_coordinator_option(), *job.get_options(),
                                 "--connect-timeout", "3s", expected_status=None)
    assert result.returncode == 0 or f"{mount_point} is no longer mounted" in result.stderr
    with expect_bug():
        assert (result.returncode == 0) == has_mount_point


@mark_known_bug(7)
def test_coordinator_with_a_new_address_waits_for_a_mount_point_with_stray_files(cluster, storage):
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    mount_point = storage.root / "mount"
    cluster.reserve_standby_address()
    with Namespace("mount") as earlier_boot:
        earlier_boot.mount_tmpfs(mount_point, 1_000_000)
        coordinator = cluster.start_coordinator(prefix=earlier_boot.prefix)
        job_id = cluster.submit_job(tree.create_job(["in"], "mount/first"))
        cluster.run_client("cancel", job_id, expected_status=None)
        coordinator.kill()
    # Another host that has the data without a mount, and must proceed, sees the same.
    storage.write_file("mount/stray", b"")
    cluster.start_coordinator()
    cluster.start(1)
    job = tree.create_job(["in"], "mount/second")
    result = cluster.run_command("submit", *cluster.get_coordinator_option(), *job.get_options(),
                                 "--connect-timeout", "3s", expected_status=None)
    assert result.returncode == 0 or "is no longer mounted" in result.stderr
    with expect_bug():
        assert result.returncode != 0
