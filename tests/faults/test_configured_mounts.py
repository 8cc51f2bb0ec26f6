"""Mounts of /etc/fstab that have been absent since before the first start."""

import pytest

from support.checker import check_output
from support.namespace import Namespace
from support.records import create_job, make_records

MESSAGE = "of /etc/fstab is not mounted"


def configure_mount(cluster, path, options):
    """Returns the namespace of the cluster's processes, whose /etc/fstab has only that entry."""
    path.mkdir(parents=True, exist_ok=True)
    configuration_path = cluster.directory / "fstab"
    escaped_path = str(path).replace(" ", "\\040")
    configuration_path.write_text(f"# Volumes\n/dev/absent {escaped_path}/ ext4 {options} 0 2\n")
    namespace = cluster.enter_context(Namespace("mount"))
    namespace.run_command("mount", "--bind", configuration_path, "/etc/fstab")
    cluster.prefix = namespace.prefix
    return namespace


def test_output_is_not_published_beneath_a_mount_that_was_never_present(cluster, storage):
    path = storage.root / "data volume"
    namespace = configure_mount(cluster, path, "defaults,nofail")
    (path / "sorted").mkdir()
    cluster.start(1)
    job = create_job(storage, make_records(1000)).replace(output="data volume/sorted/output")
    assert MESSAGE in cluster.run_job(job, expected_status=3)["error"]["message"]
    assert list(path.rglob("*")) == [path / "sorted"]
    namespace.run_command("mount", "--bind", path, path)
    cluster.run_job(job)
    check_output(job)


def test_no_state_is_created_beneath_a_mount_that_was_never_present(cluster):
    path = cluster.directory / "volume"
    namespace = configure_mount(cluster, path, "defaults")
    coordinator = cluster.start_process("coordinator", "--state", path / "state", "--listen",
                                        cluster.coordinator_addresses[0])
    coordinator.wait_for_log(MESSAGE)
    assert not list(path.iterdir())
    namespace.run_command("mount", "--bind", path, path)
    coordinator.wait_for_log("became leader")


@pytest.mark.parametrize("options, has_file", [("noauto", False), ("nofail", True)])
def test_mount_point_in_use_as_a_plain_directory_is_accepted(cluster, storage, options, has_file):
    configure_mount(cluster, storage.root / "mnt", options)
    if has_file:
        storage.write_file("mnt/notes/README", b"This host has no second disk.\n")
    cluster.start(1)
    job = create_job(storage, make_records(1000)).replace(output="mnt/output")
    cluster.run_job(job)
    check_output(job)
