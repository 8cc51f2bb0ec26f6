"""The order of system calls that lets confirmed data survive a power loss."""

import os
import re

from support.checker import check_output
from support.records import create_job, make_records

RANGE_COUNT = 4


def read_system_calls(trace):
    """Yields the name and the arguments of each call: fsync as it returns, others as they start."""
    unfinished_syncs = {}
    for line in trace.splitlines():
        thread_id, call = line.split(maxsplit=1)
        name, _, arguments = call.partition("(")
        if call.startswith("<... fsync resumed>"):
            yield "fsync", unfinished_syncs.pop(thread_id)
        elif name == "fsync" and call.endswith("<unfinished ...>"):
            unfinished_syncs[thread_id] = arguments
        else:
            yield name, arguments


def test_data_is_durable_before_it_is_published_or_confirmed(cluster):
    job = create_job(cluster.storage, make_records(50_000), "--ranges", RANGE_COUNT)
    trace_path = cluster.directory / "logs/system_calls.txt"
    cluster.prefix = ("strace", "--follow-forks", "--decode-fds=path", "--string-limit=0",
                      "--trace=write,pwrite64,ftruncate,fsync,rename,link", "-o", trace_path)
    # LeakSanitizer does not work under ptrace.
    cluster.run_command("sort", "--json", "--workers", 2, "--memory", "16MiB", *job.get_options(),
                        environment={"ASAN_OPTIONS": "detect_leaks=0"})
    check_output(job)

    output_path = cluster.storage.get_url(job.output)
    synced_paths = set()  # Files and directories that have not changed since their last fsync.
    unsynced_names = set()  # New names whose directory has not been synced.
    created_paths = []
    is_confirmed = False
    for name, arguments in read_system_calls(trace_path.read_text()):
        paths = re.findall(r'["<](/[^">]*)', arguments)
        if name in ("pwrite64", "ftruncate"):
            synced_paths.difference_update(paths)
        elif name == "fsync":
            synced_paths.add(paths[0])
            unsynced_names = {path for path in unsynced_names if os.path.dirname(path) != paths[0]}
        elif name in ("rename", "link"):
            source, target = paths
            if target == output_path:
                assert all(path.endswith(".segment") for path in unsynced_names), unsynced_names
            elif not target.endswith((".dat", ".segment")):
                continue
            assert source in synced_paths, f"path={target} is created before fsync of its content"
            synced_paths.add(target)
            synced_paths.discard(os.path.dirname(target))
            unsynced_names.add(target)
            created_paths.append(target)
            if target == output_path:
                assert {f"{source}/{entry}" for entry in os.listdir(output_path)} <= synced_paths
        elif name == "write" and arguments.startswith("1<pipe:"):
            assert output_path in created_paths and output_path not in unsynced_names
            is_confirmed = True
    assert is_confirmed
    assert sum(path.endswith(".dat") for path in created_paths) >= 2 * RANGE_COUNT
    assert any(path.endswith(".segment") for path in created_paths)
