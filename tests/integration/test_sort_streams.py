"""`sort --input -` and `sort --output -`."""

import random
import signal
import subprocess

import pytest

from support.cluster import BINARY
from support.process import TIMEOUT_SECONDS, wait_until
from support.text_outputs import KEYS, encode_rows, get_order, make_scans

LINES = ("--input", "-", "--input-format", "lines", "--output", "-")


@pytest.fixture
def temporary_directory(tmp_path):
    (path := tmp_path / "temporary").mkdir()
    yield path
    assert list(path.iterdir()) == []


@pytest.fixture
def start_sort(cluster, temporary_directory):
    return lambda *options: subprocess.Popen(
        [BINARY, "sort", "--workers", "2", "--memory", "32MiB", *map(str, options)],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
        cwd=temporary_directory, env={**cluster.environment, "TMPDIR": str(temporary_directory)})


def finish_sort(process, content, expected_status=0):
    output, errors = process.communicate(content, TIMEOUT_SECONDS)
    assert process.returncode == expected_status, errors
    return output, errors.decode()


def test_streams_and_files_are_combined(cluster, storage, start_sort):
    rows = make_scans(random.Random(0), 40_000)
    first, second = encode_rows("csv", rows[:100]), encode_rows("csv", rows[100:])
    expected = encode_rows("csv", sorted(rows, key=get_order))
    storage.write_file("first.csv", first)
    options = ("--input", storage.get_url("first.csv"), "--input", "-", "--input-format", "csv",
               "--key", KEYS["csv"], "--ranges", 3)
    assert finish_sort(start_sort(*options, "--output", "-"), second)[0] == expected
    finish_sort(start_sort(*options, "--output", storage.get_url("output")), second)
    assert cluster.run_command("read", storage.get_url("output")).stdout == expected
    process = start_sort("--input", storage.get_url("output"), "--key", KEYS["csv"],
                         "--output", "-")
    assert finish_sort(process, b"")[0] == expected


def test_records_of_fixed_width(start_sort):
    generator = random.Random(0)
    records = [generator.randbytes(100) for _ in range(1000)]
    process = start_sort("--input", "-", "--output", "-", "--key", "0:10")
    assert finish_sort(process, b"".join(records))[0] == b"".join(sorted(records))


def test_reader_that_leaves_ends_the_sort(start_sort):
    with start_sort(*LINES) as process:
        process.stdin.write(b"".join(b"%07d\n" % index for index in range(10**6, 0, -1)))
        process.stdin.close()
        assert process.stdout.readline() == b"0000001\n"
        process.stdout.close()
        assert process.wait(TIMEOUT_SECONDS) == -signal.SIGPIPE


def test_interruption_deletes_the_copy_of_the_input(start_sort, temporary_directory):
    with start_sort(*LINES) as process:
        wait_until(lambda: list(temporary_directory.glob("*/stdin")), "the copy of the input")
        process.terminate()
        assert process.wait(TIMEOUT_SECONDS) != 0 and process.stdout.read() == b""


def test_failures_print_no_record(cluster, start_sort):
    assert finish_sort(start_sort(*LINES, "--allow-empty"), b"")[0] == b""
    for options, status, message in [((*LINES, "--key", "1:int"), 1, "line=2"),
                                     ((*LINES, "--json"), 2, "excludes --json"),
                                     ((*LINES, "--max-bad-records", 1), 2, "output directory"),
                                     ((*LINES, "--input", "-"), 2, "given twice"),
                                     (("--input", "-", "--output", "-"), 2, "set --input-format")]:
        output, errors = finish_sort(start_sort(*options), b"1\nx\n", status)
        assert message in errors + output.decode() and (output == b"" or "--json" in options)
    result = cluster.run_command("submit", "--coordinator", cluster.reserve_address(), *LINES,
                                 expected_status=2)
    assert "only `sort`" in result.stderr
