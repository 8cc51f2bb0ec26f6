"""Open bugs of `generate`."""

from support.known_bug import expect_bug, mark_known_bug

OPTIONS = ("--size", "4MB", "--distribution", "uniform")


def generate_dataset(cluster, path, *options, **arguments):
    return cluster.run_command("generate", "--output", cluster.storage.get_url(path), *OPTIONS,
                               *options, **arguments)


def read_files(storage, directory):
    return {path.removeprefix(directory): storage.read_file(path)
            for path in storage.list_files(directory)}


@mark_known_bug(204)
def test_repeated_command_completes_an_interrupted_dataset(cluster, storage):
    generate_dataset(cluster, "expected")
    process = cluster.start_process("generate", "--output", storage.get_url("data"), *OPTIONS,
                                    faults=cluster.create_gate().make_rule("output.write", 4))
    process.wait_for_fault("output.write", "block")
    process.kill()
    assert "is not empty" in generate_dataset(cluster, "data", "--seed", 7,
                                              expected_status=2).stderr
    with expect_bug():
        generate_dataset(cluster, "data")
        assert read_files(storage, "data") == read_files(storage, "expected")
