"""What `dataset status` reports as pending, and the steps that it advises."""

import re
import shlex


def list_pending_files(dataset):
    """Returns the path below the input directory, and the reason, of each entry."""
    prefix = dataset.get_file_url("x").removesuffix("x")
    return [(file["url"].removeprefix(prefix), file["reason"])
            for partition in dataset.get_status()["partitions"]
            for file in partition["pending_files"]]


def get_steps(dataset, path):
    """Returns the steps for the pending file at `path`, by outcome."""
    return {step["outcome"]: step for partition in dataset.get_status()["partitions"]
            for file in partition["pending_files"] if file["url"] == dataset.get_file_url(path)
            for step in file["steps"]}


def count_records(dataset):
    return sum(partition["record_count"] for partition in dataset.get_status()["partitions"])


def run_printed_command(dataset, command):
    program, *arguments = shlex.split(command)
    assert program == "rangesort"
    if arguments[1] in ("sync", "withdraw"):
        arguments += dataset.get_cluster_options() or ["--workers", 1]
    result = dataset.cluster.run_command(*arguments, expected_status=None)
    assert result.returncode in (0, 4), f"{command}: {result.stderr}"


def withdraw_original(dataset, path):
    """Withdraws the file at `path`, or if that is a copy, the file that the refusal names."""
    result = dataset.withdraw_file(path, expected_status=None)
    if result.returncode != 0:
        match = re.search(r"is a copy, .* run `([^`]*)`", result.stderr)
        assert match, result.stderr
        run_printed_command(dataset, match[1])


def run_step(dataset, path, outcome):
    """Runs the advised commands, and checks that they end the entry with the stated effect."""
    step, record_count = get_steps(dataset, path)[outcome], count_records(dataset)
    for command in step["commands"]:
        run_printed_command(dataset, command)
    assert dataset.get_file_url(path) not in dataset.list_pending_urls()
    if None not in (step["added_record_count"], step["removed_record_count"]):
        assert (count_records(dataset) - record_count
                == step["added_record_count"] - step["removed_record_count"])


def keep_both_contents(dataset, *paths):
    """Checks that the changed files at `paths` wait, and adds each beside its old content."""
    dataset.run_sync("--changed-files", "replace", expected_status=4)
    for path in paths:
        run_step(dataset, path, "add")
