"""`generate` completes its own partial dataset, and no other."""

import pytest

from support.process import wait_until

OPTIONS = ("--size", "4MB", "--distribution", "uniform")


def generate_dataset(cluster, path, *options, **arguments):
    return cluster.run_command("generate", "--output", cluster.storage.get_url(path), *OPTIONS,
                               *options, **arguments)


def read_files(storage, directory):
    return {path.removeprefix(directory): storage.read_file(path)
            for path in storage.list_files(directory)}


@pytest.mark.all_storages
def test_repeated_command_completes_an_interrupted_dataset(cluster, storage):
    generate_dataset(cluster, "expected")
    process = cluster.start_process("generate", "--output", storage.get_url("data"), *OPTIONS,
                                    faults=cluster.create_gate().make_rule("output.write", 4))
    process.wait_for_fault("output.write", "block")
    wait_until(lambda: any(path.endswith(".dat") for path in storage.list_files("data")),
               "a finished file")
    process.kill()
    assert "is not empty" in generate_dataset(cluster, "data", "--seed", 7,
                                              expected_status=2).stderr
    generate_dataset(cluster, "data")
    assert read_files(storage, "data") == read_files(storage, "expected")
    assert "is not empty" in generate_dataset(cluster, "data", expected_status=2).stderr


def test_command_that_wrote_no_file_does_not_prevent_another_dataset(cluster, storage):
    generate_dataset(cluster, "data", *cluster.get_coordinator_option(), "--connect-timeout",
                     "100ms", expected_status=3)
    for path in ("data", "expected"):
        generate_dataset(cluster, path, "--seed", 7)
    assert read_files(storage, "data") == read_files(storage, "expected")
