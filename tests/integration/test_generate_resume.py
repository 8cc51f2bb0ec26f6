"""A repeated `generate` continues its own partial output, and no other."""

import pytest

from support.process import wait_until

OPTIONS = ("--size", "4MB", "--distribution", "uniform")


def generate_dataset(cluster, path, *options, **arguments):
    return cluster.run_command("generate", "--output", cluster.storage.get_url(path), *OPTIONS,
                               *options, **arguments)


def read_files(storage, directory):
    return {path.removeprefix(directory): storage.read_file(path)
            for path in storage.list_files(directory)}


def test_repeated_command_completes_an_interrupted_dataset(cluster, storage):
    generate_dataset(cluster, "expected")
    # Each of the four files takes two writes, so any five writes finish one.
    process = cluster.start_process("generate", "--output", storage.get_url("data"), *OPTIONS,
                                    faults=cluster.create_gate().make_rule("output.write", 6))
    process.wait_for_fault("output.write", "block")
    # The other files are written concurrently, and another seed is refused only for a finished one.
    wait_until(lambda: any("/." not in path for path in storage.list_files("data")),
               "a file is finished")
    process.kill()
    files = read_files(storage, "data")
    assert "is not empty" in generate_dataset(cluster, "data", "--seed", 7,
                                              expected_status=2).stderr
    assert read_files(storage, "data") == files
    generate_dataset(cluster, "data")
    assert read_files(storage, "data") == read_files(storage, "expected")


@pytest.mark.all_storages
@pytest.mark.parametrize("compression", ["none", "zstd"])
def test_only_files_with_the_generated_content_are_kept(cluster, storage, compression):
    option = ("--compression", compression)
    generate_dataset(cluster, "data", *option)
    expected_files = read_files(storage, "data")
    missing_path, path, *_ = storage.list_files("data")
    storage.delete_file(missing_path)
    content = storage.read_file(path)

    def check_refusal(*options):
        files = read_files(storage, "data")
        assert "is not empty" in generate_dataset(cluster, "data", *option, *options,
                                                  expected_status=2).stderr
        assert read_files(storage, "data") == files

    check_refusal("--seed", 7)
    for changed_content in (content[:-100], content * 2, content[:999] + b"!!" + content[1001:]):
        storage.write_file(path, changed_content)
        check_refusal()
    storage.write_file(path, content)
    storage.write_file("data/.notes.tmp", b"of another program")
    check_refusal()
    storage.delete_file("data/.notes.tmp")
    generate_dataset(cluster, "data", *option)
    assert read_files(storage, "data") == expected_files
