"""A URL that a path library has damaged never becomes a local directory."""

import pytest

from support.inputs import InputTree

URLS = ["s3:/bucket/out", "S3:bucket/out", "s3//bucket/out", "s3:\\bucket\\out", "-", "gs:/b/out",
        "host:/data/out", "C:\\out", "./s3:/bucket/out", "{directory}/s3://bucket/out",
        "host:out", "me@host_01.example:sorted/2027-03-01", "host01:2027-03-01", "host:~/out",
        "10.0.0.12:22/out", "minio:9000/bucket", "[::1]:out", "host:*.dat", "web-01:03",
        "web-01:03/out"]
SORT = ["sort", "--key", "0:20", "--workers", "1", "--memory", "32MiB"]
COMMANDS = [[*SORT, "--input", "../in", "--output"], [*SORT, "--output", "../out", "--input"],
            [*SORT, "--input", "../in", "--output", "../out", "--scratch"],
            ["generate", "--size", "1KB", "--output"],
            ["cluster", "--workers", "1", "--directory"],
            ["coordinator", "--listen", "127.0.0.1:0", "--state"], ["read"], ["verify"]]


@pytest.fixture
def directory(cluster, monkeypatch):
    InputTree(cluster).write_files("in/a.dat")
    (cluster.storage.root / "current").mkdir()
    monkeypatch.chdir(cluster.storage.root / "current")
    return cluster.storage.root / "current"


@pytest.mark.parametrize("command", COMMANDS, ids=lambda command: command[0] + command[-1])
def test_malformed_url_is_refused(cluster, directory, command):
    for url in URLS:
        if url == "-" and command[0] == "sort" and command[-1] in ("--input", "--output"):
            continue  # Standard input or output
        result = cluster.run_command(*command, url.format(directory=directory), expected_status=2,
                                     timeout_seconds=20)
        assert ("standard input and output" if url == "-" else "s3://bucket") in result.stderr
        assert list(directory.iterdir()) == []


def test_such_a_path_can_still_be_named(cluster, directory):
    (directory / "s3:").mkdir()
    (directory / "depot:a").mkdir()
    for path in ("./-", "./s3:/bucket/out", "night-01T00:00/out", "2027-03-01_23:59:59",
                 "./host:out", "depot:a/out", "day=1:2", "sorted/host:out", "./web-01:03",
                 "night-2027-03-01-12:30", "run_12:30"):
        cluster.run_command(*SORT, "--input", "../in", "--output", path)
        assert len(cluster.run_command("read", path).stdout) == 5000
