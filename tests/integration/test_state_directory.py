"""The files in the coordinator's state directory, and its other content."""

import stat

from support.checker import check_output
from support.records import create_job, make_records


def list_modes(directory):
    return {stat.S_IMODE(path.stat().st_mode) for path in directory.iterdir()}


def test_only_the_owner_can_read_the_state_log(cluster, storage):
    cluster.prefix = ("sh", "-c", 'umask 022 && exec "$@"', "sh")
    cluster.start(1, faults="reduce.inline_checksums=eio")
    cluster.run_job(create_job(storage, make_records(1000)))
    cluster.coordinators[0].kill()
    assert cluster.count_faults("reduce.inline_checksums") > 0
    assert list_modes(storage.root / "state") == {0o600}
    assert list_modes(storage.root / "output") == {0o644}


def test_state_may_hold_an_unreadable_lost_and_found(cluster, storage):
    path = storage.root / "state/lost+found"
    path.mkdir(parents=True)
    trace_path = cluster.directory / "logs/system_calls.txt"
    # Root can read a directory of any mode.
    coordinator = cluster.start_coordinator(prefix=(
        "strace", "--daemonize", "--follow-forks", "-o", trace_path, "--trace=openat",
        f"--trace-path={path}", "--inject=openat:error=EACCES"))
    coordinator.wait_for_log("became leader|Permission denied")
    assert "Permission denied" not in coordinator.read_log()
    assert "(INJECTED)" in trace_path.read_text()
    cluster.start(1)
    job = create_job(storage, make_records(1000))
    cluster.run_job(job)
    check_output(job)
