"""`dataset tag`: named versions, which vacuum keeps."""

import json

import pytest

from support.nights import DAYS

pytestmark = pytest.mark.all_storages
FIRST, SECOND = DAYS[:2]


def list_tags(nights):
    return json.loads(nights.run_command("tag", "--json").stdout)["tags"]


def expire_and_vacuum(nights, partition):
    nights.run_command("expire", "--partition", partition)
    return nights.run_command("vacuum", "--retention", "0s")


def test_tag_is_created_moved_and_deleted(nights):
    nights.sort_new_files(f"{FIRST}/a.dat")
    first = nights.get_version()
    first_content = nights.run_read().stdout
    assert nights.run_command("tag", "billed").stdout == b"tag billed is version %d\n" % first
    nights.sort_new_files(f"{SECOND}/a.dat")
    second = nights.get_version()
    nights.run_command("tag", "2027-03", "--as-of", "billed")
    assert nights.run_read("--as-of", "billed").stdout == first_content

    for _ in range(2):
        nights.run_command("tag", "billed", "--as-of", second)
        assert nights.get_version() == second + 2
    assert list_tags(nights) == {"2027-03": first, "billed": second}
    nights.check_expected_files("--as-of", "billed")
    assert json.loads(nights.run_command("status", "--as-of", "2027-03",
                                         "--json").stdout)["version"] == first
    nights.cluster.run_command("verify", nights.url, "--as-of", "2027-03", "--output-only")

    for _ in range(2):
        nights.run_command("tag", "billed", "--delete")
    assert list_tags(nights) == {"2027-03": first}
    assert "has no tag=billed" in nights.run_read("--as-of", "billed", expected_status=2).stderr
    history = json.loads(nights.run_command("history", "--json").stdout)["history"]
    assert [item["tag"] for item in history if item["tag"]] == [
        f"billed={first}", f"2027-03={first}", f"billed={second}", "billed"]


@pytest.mark.parametrize("arguments", [
    ["41"], ["a/b"], [""], ["a" * 129], ["a", "--as-of", "99"], ["a", "--as-of", "absent"],
    ["--delete"], ["a", "--delete", "--as-of", "0"]])
def test_invalid_tag_is_refused(cluster, arguments):
    root = cluster.storage.get_url("sorted")
    cluster.run_command("dataset", "init", root)
    cluster.run_command("dataset", "tag", root, *arguments, expected_status=2)
    result = cluster.run_command("dataset", "tag", root, "--json")
    assert json.loads(result.stdout) == {"version": 0, "tags": {}}


def test_tagged_version_outlasts_correction_expiry_and_vacuum(nights):
    nights.sort_new_files(f"{FIRST}/a.dat", f"{FIRST}/b.dat")
    content, version = nights.run_read().stdout, nights.get_version()
    nights.run_command("tag", "billed")
    nights.add_files(f"{FIRST}/a.dat", f"{SECOND}/a.dat")
    nights.run_sync("--changed-files", "replace")
    assert "tag=billed keeps output_count=2" in expire_and_vacuum(nights, FIRST).stderr
    assert nights.list_outputs() == [FIRST, f"{FIRST}-late-1", SECOND]
    assert nights.run_read("--as-of", "billed", "--strict").stdout == content

    nights.run_command("tag", "billed")
    nights.run_command("vacuum", "--retention", "0s")
    assert nights.list_outputs() == [SECOND]
    nights.run_read("--as-of", version, expected_status=1)
    result = nights.run_command("tag", "billed", "--as-of", version, expected_status=1)
    assert "has been vacuumed" in result.stderr


@pytest.mark.parametrize("delayed_command", ["tag", "vacuum"])
def test_of_a_concurrent_tag_and_vacuum_the_first_entry_decides(nights, delayed_command):
    nights.sort_new_files(f"{FIRST}/a.dat")
    version = nights.get_version()
    nights.run_command("expire", "--partition", FIRST)
    arguments = {"tag": ["billed", "--as-of", version], "vacuum": ["--retention", "0s"]}
    delayed = nights.cluster.start_process(
        "dataset", delayed_command, nights.url, *arguments.pop(delayed_command),
        faults=f"dataset.before_{delayed_command}=stop@1")
    delayed.wait_for_pause()
    [(command, options)] = arguments.items()
    nights.run_command(command, *options)
    delayed.resume()
    if delayed_command == "tag":
        assert (delayed.wait_for_exit(), list_tags(nights), nights.list_outputs()) == (1, {}, [])
    else:
        assert delayed.wait_for_exit() == 0
        nights.check_expected_files("--as-of", "billed")
