"""A mount that is not in /etc/fstab, and that no process of the cluster has seen."""

import contextlib

from support.known_bug import expect_bug, mark_known_bug
from support.namespace import Namespace
from support.process import wait_until
from support.records import create_job, make_records


def mount_volume(cluster, path):
    """Returns a namespace in which `path` shows a volume. Elsewhere that mount is absent."""
    namespace = cluster.enter_context(Namespace("mount"))
    namespace.mount_tmpfs(path, 64 * 2**20)
    return namespace


@mark_known_bug(582)
def test_output_is_not_published_beneath_a_mount_that_returns_later(cluster, storage):
    job = create_job(storage, make_records(1000)).replace(output="volume/output")
    namespace = mount_volume(cluster, storage.root / "volume")
    cluster.start(1)
    error = cluster.run_job(job, expected_status=None)["error"]
    with expect_bug():
        assert error or namespace.resolve_path(storage.root / job.output).exists()


@mark_known_bug(583)
def test_new_host_creates_no_state_beneath_an_absent_mount(cluster):
    path = cluster.directory / "volume"
    namespace = mount_volume(cluster, path)
    for index, prefix in enumerate([namespace.prefix, ()]):
        coordinator = cluster.start_process(
            "coordinator", "--state", path / "state", "--listen", cluster.reserve_address(),
            prefix=(*prefix, "env", f"HOME={cluster.directory}/home-{index}"))
        if prefix:
            coordinator.wait_for_log("became leader")
            coordinator.kill()
    with contextlib.suppress(AssertionError):
        wait_until((path / "state").exists, "the state is created")
    with expect_bug():
        assert not (path / "state").exists()
