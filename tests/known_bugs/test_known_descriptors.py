"""An open bug: a process aborts if it cannot open /dev/urandom, as without a free descriptor."""

import os
import stat

from support.checker import check_output
from support.known_bug import expect_bug, mark_known_bug
from support.namespace import Namespace
from support.process import wait_until
from support.records import create_job, make_records


@mark_known_bug(66)
def test_worker_names_a_run_without_opening_the_random_device(cluster):
    """A socket file makes only this open() fail. A descriptor limit could fail another first."""
    namespace = cluster.enter_context(Namespace("mount"))
    [worker] = cluster.start(1, prefix=namespace.prefix)
    socket_path = cluster.directory / "socket"
    os.mknod(socket_path, stat.S_IFSOCK | 0o600)
    namespace.run_command("mount", "--bind", socket_path, "/dev/urandom")
    # The fixture would report the abort a second time.
    cluster.processes.remove(worker)
    job = create_job(cluster.storage, make_records(1000))
    job_id = cluster.submit_job(job)
    wait_until(lambda: not worker.is_running()
               or cluster.get_status(job_id)["state"] == "succeeded",
               "the worker aborts or the job succeeds")
    assert worker.is_running() or "random_device" in worker.read_log()
    with expect_bug():
        assert worker.is_running(), worker.read_log()
    check_output(job)
