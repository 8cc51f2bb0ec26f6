"""The Python package ends each of its child processes, and never takes a failure for the end."""

import fcntl
import os
import signal
import subprocess
import sys
import termios
from pathlib import Path

import numpy as np
import pytest

import rangesort
from support.arrow_python import run_arrow_code
from support.cluster import BINARY, REPOSITORY
from support.outputs import damage_range, get_output_url, publish_records
from support.process import wait_until
from support.records import KEY, make_records, sort_records

RECORD_COUNT = 300_000  # Four chunks.


@pytest.fixture
def job(cluster):
    return publish_records(cluster, make_records(RECORD_COUNT))


@pytest.fixture
def output(job):
    return rangesort.SortedOutput(get_output_url(job))


def list_child_ids():
    """Includes the children that have exited, and that nobody has waited for."""
    return {int(text) for path in Path("/proc/self/task").glob("*/children")
            for text in path.read_text().split()}


def run_client(cluster, output, code):
    return subprocess.run(
        [sys.executable, "-W", "error", "-c", "import os, signal, sys, rangesort\n"
         f"output = rangesort.SortedOutput({output.url!r})\n{code}"], capture_output=True,
        text=True, env={**cluster.environment, "PYTHONPATH": str(REPOSITORY / "python")})


@pytest.mark.parametrize("read_count", [0, 1, RECORD_COUNT])
def test_dropped_iterator_leaves_no_child_and_no_descriptor(output, read_count):
    child_ids, descriptors = list_child_ids(), os.listdir("/proc/self/fd")
    records = output.read_records()
    assert len(list_child_ids() - child_ids) == 1
    for _ in range(read_count):
        next(records)
    del records
    assert list_child_ids() == child_ids and os.listdir("/proc/self/fd") == descriptors


def make_splicing_command(job):
    return [BINARY, "read", "--status-fd=2", "--splice-output", get_output_url(job)]


def test_spliced_records_in_a_full_pipe_are_not_overwritten(cluster, job):
    with subprocess.Popen(make_splicing_command(job), stdout=subprocess.PIPE, bufsize=0,
                          stderr=subprocess.DEVNULL, env=cluster.environment) as child:
        first_byte = child.stdout.read(1)
        pipe_bytes = fcntl.fcntl(child.stdout, fcntl.F_GETPIPE_SZ)
        wait_until(lambda: int.from_bytes(fcntl.ioctl(child.stdout, termios.FIONREAD, bytes(4)),
                                          sys.byteorder) > pipe_bytes // 2, "a full pipe")
        assert first_byte + child.stdout.readall() == sort_records(job.records, KEY).tobytes()
    assert child.returncode == 0


def test_spliced_output_may_be_a_file(cluster, job, tmp_path):
    with open(tmp_path / "records", "wb") as file:
        subprocess.run(make_splicing_command(job), stdout=file, check=True, env=cluster.environment)
    assert (tmp_path / "records").read_bytes() == sort_records(job.records, KEY).tobytes()


def test_lookup_ends_its_child_before_it_is_iterated(output, job):
    child_ids = list_child_ids()
    records = output.read_records(key=job.records[0, :20].tobytes())
    assert list_child_ids() == child_ids
    assert job.records[0].tobytes() in records


@pytest.mark.parametrize("ignores_children", [False, True])
def test_killed_child_is_an_error(output, ignores_children):
    child_ids = list_child_ids()
    handler = signal.signal(signal.SIGCHLD, signal.SIG_IGN if ignores_children else signal.SIG_DFL)
    try:
        arrays = output.read_arrays()
        [child_id] = list_child_ids() - child_ids
        os.kill(child_id, signal.SIGKILL)
        with pytest.raises(OSError, match="ended early"):
            list(arrays)
        assert sum(map(len, output.read_arrays())) == RECORD_COUNT
    finally:
        signal.signal(signal.SIGCHLD, handler)


def test_corruption_after_the_first_records_is_an_error(output, job):
    damage_range(job, -1, "corrupt")
    arrays = output.read_arrays()
    assert len(next(arrays)) > 0
    with pytest.raises(rangesort.DataLossError, match="checksum="):
        list(arrays)


def test_deletion_after_the_first_records_is_an_error(cluster):
    job = publish_records(cluster, make_records(1_200_000), range_count=16)
    arrays = rangesort.SortedOutput(get_output_url(job)).read_arrays()
    cluster.storage.delete_directory(job.output)
    with pytest.raises(rangesort.DataLossError, match="part-.*ENOENT"):
        list(arrays)


def test_forked_process_neither_takes_records_nor_ends_the_child(cluster, output):
    result = run_client(cluster, output, """
arrays = output.read_arrays()
if os.fork() == 0:
    try:
        list(arrays)
    except RuntimeError:
        print(sum(map(len, output.read_arrays())), flush=True)
    os._exit(0)
os.wait()
print(sum(map(len, arrays)))""")
    assert result.stdout.split() == [str(RECORD_COUNT)] * 2, result.stderr


def test_read_needs_no_standard_stream(cluster, output):
    result = run_client(cluster, output,
                        "os.close(0); os.close(2); print(sum(map(len, output.read_arrays())))")
    assert result.stdout == f"{RECORD_COUNT}\n"


def test_absent_temporary_directory_is_not_reported_as_an_absent_output(output, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", f"{output.url}/absent")
    with pytest.raises(OSError, match="TMPDIR") as caught:
        output.read_records()
    assert not isinstance(caught.value, FileNotFoundError)


def test_child_ends_with_its_parent(cluster, output):
    for ending in ("", "os.kill(os.getpid(), signal.SIGKILL)"):
        result = run_client(cluster, output, f"""
arrays = output.read_arrays()
with open(f"/proc/self/task/{{os.getpid()}}/children") as file:
    print(file.read(), flush=True)
{ending}""")
        status_path = Path(f"/proc/{int(result.stdout)}/cmdline")
        wait_until(lambda: not is_running(status_path), "the child has ended")
        assert result.stderr == ""


def is_running(command_line_path):
    try:
        return b"--status-fd" in command_line_path.read_bytes()
    except (FileNotFoundError, ProcessLookupError):
        return False


def test_program_is_found_on_path_or_named(output, monkeypatch, tmp_path):
    monkeypatch.setenv("RANGESORT_BINARY", str(tmp_path / "absent"))
    with pytest.raises(OSError, match="absent was not found") as caught:
        output.read_records()
    assert not isinstance(caught.value, FileNotFoundError)
    monkeypatch.delenv("RANGESORT_BINARY")
    (tmp_path / "rangesort").symlink_to(BINARY)
    monkeypatch.setenv("PATH", str(tmp_path))
    assert next(output.read_records())


def test_text_of_users_stays_text(cluster, storage, monkeypatch):
    values = [b"--help", b"a,b", b"0x41", b"$(id)", b"\0\xff", b"~", b"a=b\n"]
    rows = [value.ljust(8, padding) + b"\1" for value in values for padding in (b"\0", b" ")]
    job = publish_records(cluster, np.frombuffer(b"".join(rows), np.uint8).reshape(-1, 9),
                          key="0:8,8:1:uint-be", range_count=1)
    monkeypatch.chdir(storage.root)
    name = job.output
    for new_name in ("--strict", "a b;$(id)'\"", "night[1]", "line\nfeed", os.fsdecode(b"\xff")):
        os.rename(name, name := new_name)
        output = rangesort.SortedOutput(name)
        for value in values:
            paddings = [b"\0"] if min(value) < ord(" ") else [b"\0", b" "]
            expected = [value.ljust(8, padding) + b"\1" for padding in paddings]
            assert list(output.read_records(key=value)) == expected
            assert list(output.read_records(prefix=(value, 1))) == expected


# The Python reader in threads that outlive the main thread, or that a forked child lacks.

CLIENT = """
import sys, threading
import rangesort

def write_records():
    threading.main_thread().join()
    for records in rangesort.SortedOutput(sys.argv[1]).read_arrays(dtype="V100"):
        sys.stdout.buffer.write(records.tobytes())

threading.Thread(target=write_records).start()
"""

FORKING_CLIENT = """
import faulthandler, os, sys, threading
import rangesort

is_reading, has_forked = threading.Event(), threading.Event()

def block_in_conversion(frame, event, argument):
    if frame.f_code.co_name == "_copy_fields":
        is_reading.set()
        has_forked.wait()

batches = rangesort.SortedOutput(URL).read_batches()
threading.setprofile(block_in_conversion)
thread = threading.Thread(target=list, args=(batches,))
thread.start()
assert is_reading.wait(60)
if (process_id := os.fork()) == 0:
    faulthandler.dump_traceback_later(5, exit=True)
    sys.exit(0)
has_forked.set()
thread.join()
"""


@pytest.mark.all_storages
def test_thread_reads_compressed_output_after_main_thread_has_returned(cluster):
    records = make_records(40_000)
    url = get_output_url(publish_records(cluster, records, range_count=1, compression="zstd"))
    result = subprocess.run([sys.executable, "-c", CLIENT, url], capture_output=True, check=True,
                            env={**cluster.environment, "PYTHONPATH": str(REPOSITORY / "python")})
    assert result.stderr == b""
    assert result.stdout == sort_records(records, KEY).tobytes()


def test_child_that_is_forked_while_a_thread_reads_batches_exits(cluster):
    url = get_output_url(publish_records(cluster, make_records(1000)))
    wait_status = run_arrow_code(cluster, f"URL = {url!r}\n{FORKING_CLIENT}",
                                 "os.waitpid(process_id, 0)[1]")
    assert isinstance(wait_status, int), wait_status
    assert wait_status == 0
