"""Help texts, option parsing, and configuration and list files."""

import json
import re
import shlex

import pytest

from support.checker import check_no_output, check_output
from support.cluster import REPOSITORY
from support.records import KEY, create_job, make_records

COMMANDS = ["sort", "coordinator", "worker", "cluster", "submit", "status", "wait", "events",
            "workers", "drain", "cancel", "verify", "ranges", "read", "generate"]
SORT = "sort --input input --output output --key 0:10"
TEXT_ENCODERS = {
    "lf": lambda lines: "\n".join(lines) + "\n",
    "crlf_with_byte_order_mark": lambda lines: "\ufeff" + "\r\n".join(lines) + "\r\n",
    "blank_lines_without_final_newline": lambda lines: "\n" + " \n\t\n  ".join(lines),
}


@pytest.fixture(autouse=True)
def enter_storage_directory(storage, monkeypatch):
    monkeypatch.chdir(storage.root)


@pytest.mark.parametrize("command", COMMANDS)
def test_help_has_example_and_only_documented_options(cluster, command):
    options, example = cluster.run_command(command, "--help").stdout.decode().split("Example:")
    option_names = set(re.findall(r"^  (--[a-z-]+)", options, re.MULTILINE))
    documented_names = re.findall(r"--[a-z-]+", (REPOSITORY / "docs/commands.md").read_text())
    assert example.split()[:2] == ["rangesort", command]
    assert {"--secret-file", *re.findall(r"--[a-z-]+", example)} <= option_names
    assert option_names <= set(documented_names)


def test_help_command_equals_help_option(cluster):
    expected_text = cluster.run_command("read", "--help").stdout
    assert cluster.run_command("help", "read").stdout == expected_text


def test_input_takes_several_values_and_bracket_globs(cluster, storage):
    job = create_job(storage, make_records(3000))
    cluster.run_command("sort", "--input", "[i]nput/*[01].da[t]", "input/*2.dat", "--workers", 1,
                        "--input", "input/*3.dat", *job.replace(inputs=()).get_options())
    check_output(job)


def test_version(cluster):
    assert re.match(rb"rangesort \d+\.\d+\.\d+", cluster.run_command("--version").stdout)


def test_missing_command_lists_commands(cluster):
    words = cluster.run_command(expected_status=2).stderr.split()
    assert set(COMMANDS) <= set(words)


@pytest.mark.parametrize("command_line, expected_message", [
    ("sotr", 'unknown argument "sotr"'),
    (f"{SORT} --stabel", 'unknown argument "--stabel"'),
    ("sort --output output --key 0:10", "--input or --input-list is required"),
    ("sort --input input --key 0:10", "--output is required"),
    ("sort --input input --output output --record-size 100", "--key is required"),
    ("sort --input input --output output --key 95:10", "95:10"),
    ("sort --input '' --output output --key 0:10", "--input: the value is empty"),
    (f"{SORT} --output other", "--output"),
    (f"{SORT} --memory 256", '--memory: "256" is below the minimum of 16 MiB'),
    (f"{SORT} --memory 1,5GB", "1,5GB"),
    (f"{SORT} --workers 0", '--workers: "0" is not an integer from 1'),
    (f"{SORT} --workers -1", '--workers: "-1" is not an integer from 1'),
    (f"{SORT} --record-size 65537", "from 1 to 65536"),
    (f"{SORT} --ranges 4294967297", "--ranges"),
    (f"{SORT} --ranges 2 --range-size 1GB", "excludes"),
    (f"{SORT} --expect-records 1,000", '--expect-records: "1,000"'),
    (f"{SORT} --deadline tomorrow", "--deadline"),
    (f"{SORT} --scratch s3://bucket/scratch", "not a local path"),
    (f"{SORT} --scratch output/scratch", "is inside --output"),
    (f"{SORT} --input-list absent.txt", "absent.txt"),
    (f"{SORT} --config absent.toml", "absent.toml"),
    ("sort --input absent --output new/parent/output --key 0:10 --workers 1", "absent"),
    ("status", "--coordinator is required"),
    ("status --coordinator localhost", "--coordinator"),
    ("wait", "JOB_ID is required"),
    ("wait id --timeout 90", "--timeout"),
    ("read output --shard 4/4", "0 <= I < N"),
    ("read output --prefix ''", "--prefix: the value is empty"),
    ("read output --format xml", "is not raw, csv or jsonl"),
    ("read output", "output"),
    ("verify output", "output"),
    ("generate --output output --size 1MB --distribution normal", "scan-events"),
])
def test_invalid_usage_is_refused_without_writing(cluster, storage, command_line, expected_message):
    result = cluster.run_command(*shlex.split(command_line), "--json", expected_status=2)
    error = json.loads(result.stdout)["error"]
    assert expected_message in error["message"]
    assert error["message"] in result.stderr
    assert not error["retryable"]
    assert list(storage.root.iterdir()) == []


def test_control_characters_in_messages_are_escaped(cluster):
    message = cluster.run_command("ranges", "é\x1b[2J\n", expected_status=2).stderr
    assert "é\\x1b[2J\\x0a" in message


def test_unreachable_coordinator_is_retryable(cluster):
    error = cluster.run_client("status", "--connect-timeout", "0s", expected_status=3)["error"]
    assert error["retryable"]
    assert cluster.coordinator_addresses[0] in error["message"]


@pytest.mark.parametrize("encoding", TEXT_ENCODERS)
def test_config_and_input_list(cluster, storage, encoding):
    job = create_job(storage, make_records(3000), directory="dépôt nord", output="trié 1")
    encode_text = TEXT_ENCODERS[encoding]
    storage.write_file("list.txt", encode_text(storage.list_files("dépôt nord")).encode())
    storage.write_file("job.toml", encode_text([
        "# Nightly job", 'input_list = "list.txt"', 'output = "trié 1"', f'key = "{KEY}"',
        "stable = true", "ranges = 3", "expect-records = 3_000", "workers = 2", 'memory = "16mib"',
        "deadline = 2099-01-02T03:04:05+01:00"]).encode())
    status = json.loads(cluster.run_command("sort", "--config", "job.toml", "--json").stdout)
    manifest = check_output(job)
    assert (len(manifest["ranges"]), manifest["stable"]) == (3, True)
    assert status["deadline"] == "2099-01-02T02:04:05.000Z"


def test_sort_reads_a_config_with_the_job_options_of_submit(cluster, storage):
    job = create_job(storage, make_records(100))
    storage.write_file("job.toml", b"prepare = false\npriority = 1\nworkers = 1")
    cluster.run_command("sort", "--config", "job.toml", *job.get_options())
    check_output(job)


def test_command_line_overrides_config(cluster, storage):
    job = create_job(storage, make_records(3000), "--ranges", "010")
    storage.write_file("job.toml", b'input = ["a", "b"]\noutput = "c"\nrange_size = "1GB"\n'
                                   b"stable = false\nworkers = 1")
    cluster.run_command("sort", "--config", "job.toml", *job.get_options())
    manifest = check_output(job)
    assert (len(manifest["ranges"]), manifest["stable"]) == (10, True)


@pytest.mark.parametrize("option, content, expected_message", [
    ("--config", b"stabel = true", 'file: unknown key "stabel"'),
    ("--config", b"prepare = true", "use `rangesort submit`"),
    ("--config", b"\nmemory = 1GB", "file:2: invalid TOML"),
    ("--config", b"[job]\nranges = 2", "file:1: job must be a top-level key"),
    ("--config", b"ranges = -2", 'file: --ranges: "-2"'),
    ("--config", b"ranges = [1, 2]", "--ranges"),
    ("--config", b'stable = "perhaps"', "--stable"),
    ("--config", b"record_size = 10\nrecord-size = 20", "sets record-size twice"),
    ("--config", b'ranges = 2\nrange_size = "1GB"', "--ranges excludes --range-size"),
    ("--input-list", b"\r\n\r\n", "holds no URL"),
    ("--input-list", "input".encode("utf-16"), "save it as UTF-8"),
])
def test_invalid_file_is_refused(cluster, storage, option, content, expected_message):
    storage.write_file("file", content)
    result = cluster.run_command(*SORT.split(), option, "file", expected_status=2)
    assert expected_message in result.stderr


def test_config_takes_home_paths_and_an_array_of_key_fields(cluster, storage):
    job = create_job(storage, make_records(3000))
    storage.write_file("list.txt", b"~/input\n")
    storage.write_file("job.toml", f'input_list = "~/list.txt"\noutput = "~/output"\n'
                                   f'scratch = ["~/scratch"]\nkey = {KEY.split(",")}'.encode())
    cluster.run_command("sort", "--config=~/job.toml", "--workers", 1,
                        environment={"HOME": str(storage.root)})
    check_output(job)
    assert not (storage.root / "~").exists()


def test_empty_directory_needs_allow_empty_and_an_absent_one_is_refused(cluster, storage):
    cluster.run_command(*SORT.split(), "--workers", 1, "--allow-empty", expected_status=2)
    (storage.root / "input").mkdir()
    cluster.run_command(*SORT.split(), "--workers", 1, expected_status=2)
    cluster.run_command(*SORT.split(), "--workers", 1, "--allow-empty")
    assert json.loads(storage.read_file("output/_manifest.json"))["ranges"] == []


# The options of release 1.3 that datasets replace are refused with their upgrade step.

VALUE_OPTIONS = ["exclude-sorted", "series", "inherit-options", "inherit-exclude",
                 "check-exclusions"]
FLAGS = ["replace-exclusions", "record-exclusions"]


@pytest.mark.parametrize("command", [("sort",), ("submit",)],
                         ids=["sort", "submit"])
def test_removed_option_names_its_upgrade_step(cluster, command):
    job = create_job(cluster.storage, make_records(10))
    if command == ("submit",):
        command += tuple(cluster.get_coordinator_option())
    config_path = cluster.directory / "job.toml"
    for name in VALUE_OPTIONS + FLAGS:
        config_path.write_text(f"{name.replace('-', '_')} = {'true' if name in FLAGS else '[1]'}\n")
        for arguments in ([f"--{name}", *["night"] * (name not in FLAGS)],
                          ["--config", config_path]):
            message = cluster.run_command(*command, *job.get_options(), *arguments,
                                          expected_status=2).stderr
            assert f"--{name}: this option was removed" in message and "dataset sync" in message
    assert "--exclude-sorted" not in cluster.run_command(command[0], "--help").stdout.decode()
    check_no_output(job)
