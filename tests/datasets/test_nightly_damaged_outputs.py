"""A damaged, deleted or invisible output is never taken for a night without records, and stops no
other night."""

import pytest

from support.datasets import make_scans
from support.namespace import Namespace
from support.nights import DAYS, Nights
from support.outputs import damage_range

DAY, NEXT_DAY = DAYS[:2]
LATE_OUTPUT = f"{DAY}-late-1"


@pytest.fixture
def nights(nights, storage):
    nights.sort_new_files(f"{DAY}/a.dat", f"{DAY}/b.dat")
    return nights


def sort_next_night_with_copy(nights, expected_status):
    """Returns the result of the command, whose own night must be right."""
    nights.copy_file(f"{DAY}/a.dat", f"{NEXT_DAY}/copy.dat")
    result = nights.sort_new_files(f"{NEXT_DAY}/a.dat", expected_status=expected_status)
    nights.check_output(NEXT_DAY, f"{NEXT_DAY}/a.dat")
    return result


@pytest.mark.all_storages
@pytest.mark.parametrize("name", [DAY, LATE_OUTPUT])
@pytest.mark.parametrize("damage", ["missing", "corrupt", "_checksums", "_inputs", "_manifest"])
def test_damaged_output_is_reported_and_can_be_sorted_again(nights, name, damage):
    if damage.startswith("_"):
        [path] = [path for path in nights.storage.list_files(f"sorted/{name}")
                  if path.rpartition("/")[2].startswith(damage)]
        nights.storage.write_file(path, nights.storage.read_file(path)[:-5])
        url = nights.storage.get_url(path)
    else:
        url = damage_range(nights.make_nightly_job(name).replace(
            records=nights.expected_files[f"{DAY}/a.dat"]), 0, damage)
    # No read needs the input list.
    result = sort_next_night_with_copy(nights, 0 if damage == "_inputs" else 1)
    assert damage == "_inputs" or url in result.stderr
    result = nights.cluster.run_command("verify", nights.url, expected_status=1)
    assert url in result.stderr + result.stdout.decode()
    nights.delete_output(name)
    nights.run_nightly(DAY)
    nights.check_complete()


@pytest.mark.parametrize("names", [[DAY], [LATE_OUTPUT], [DAY, LATE_OUTPUT]], ids="+".join)
def test_deleted_output_is_reported_and_sorted_again_only_by_its_own_night(nights, names):
    nights.sort_new_files(f"{DAY}/c.dat")
    for name in names:
        nights.delete_output(name)
    assert names[0] in sort_next_night_with_copy(nights, 1).stderr
    assert not set(names) & set(nights.list_outputs())
    result = nights.run_read(expected_status=1)
    assert names[0] in result.stderr and result.stdout == b""
    for _ in range(2):
        nights.run_nightly(DAY)
        nights.check_complete()


def test_deleted_night_whose_input_is_archived_is_reported_until_it_is_expired(nights):
    for name in (DAY, LATE_OUTPUT):
        nights.delete_output(name)
    nights.archive_input(DAY)
    nights.expected_files.clear()
    assert DAY in nights.sort_new_files(f"{NEXT_DAY}/a.dat", expected_status=1).stderr
    assert "dataset expire" in nights.run_nightly(DAY, expected_status=2).stderr
    nights.run_command("expire", "--partition", DAY)
    nights.run_nightly(NEXT_DAY)
    nights.check_complete()


def test_late_output_that_is_a_link_to_an_absent_disk_fails_the_read(nights):
    nights.delete_output(LATE_OUTPUT)
    (nights.storage.root / "sorted" / LATE_OUTPUT).symlink_to(f"../absent/{LATE_OUTPUT}")
    assert LATE_OUTPUT in nights.run_read(expected_status=1).stderr


@pytest.mark.parametrize("hidden_path", ["sorted", f"sorted/{DAY}", "sorted/_dataset"])
@pytest.mark.parametrize("day", [DAY, NEXT_DAY])
def test_host_without_the_mount_of_the_outputs_changes_no_record(cluster, nights, hidden_path, day):
    nights.copy_file(f"{DAY}/a.dat", f"{NEXT_DAY}/copy.dat")
    nights.add_files(f"{NEXT_DAY}/a.dat")
    version = nights.get_version()
    host = cluster.enter_context(Namespace("mount"))
    host.run_command("mount", "-t", "tmpfs", "none", nights.storage.get_url(hidden_path))
    cluster.prefix = host.prefix
    result = nights.run_sync("--through", day, "--connect-timeout", "3s", expected_status=None)
    cluster.prefix = ()
    assert result.returncode != 0, result.stderr
    nights.check_records([nights.expected_files[f"{DAY}/{name}.dat"] for name in "ab"],
                         "--as-of", version)
    nights.run_nightly(NEXT_DAY)
    nights.check_complete()


def test_sync_creates_no_dataset_beneath_an_absent_mount(cluster, storage):
    host = cluster.enter_context(Namespace("mount"))
    nights = Nights(cluster)
    for name in ("disk", "sorted"):
        (storage.root / name).mkdir()
    host.run_command("mount", "--bind", storage.root / "disk", nights.url)
    cluster.prefix = host.prefix
    cluster.start(1)
    nights.add_files(f"{DAY}/a.dat")
    nights.run_sync()
    host.run_command("umount", nights.url)
    nights.add_files(f"{NEXT_DAY}/a.dat")
    result = nights.run_sync("--connect-timeout", "1s", expected_status=3)
    assert "no longer mounted" in result.stderr and storage.list_files("sorted") == []
    host.run_command("mount", "--bind", storage.root / "disk", nights.url)
    nights.run_sync()
    nights.check_complete()


def test_log_that_lost_its_newest_entries_is_not_read_silently(nights):
    version = nights.get_version()
    nights.sort_new_files(f"{NEXT_DAY}/a.dat")
    for path in nights.storage.list_files("sorted/_dataset/log")[version + 1:]:
        nights.storage.delete_file(path)
        nights.storage.delete_file(path.replace("/log/", "/receipts/").removesuffix(".json"))
    assert NEXT_DAY in nights.run_read("--strict", expected_status=1).stderr
    assert NEXT_DAY in nights.run_nightly(NEXT_DAY, expected_status=1).stderr


@pytest.mark.all_storages
def test_log_that_lost_an_entry_without_an_output_is_not_read_silently(nights):
    nights.run_command("expire", "--partition", DAY)
    path = nights.storage.list_files("sorted/_dataset/log")[-1]
    content = nights.storage.read_file(path)
    nights.storage.delete_file(path)
    for result in (nights.run_read(expected_status=1), nights.run_sync(expected_status=1)):
        assert nights.storage.get_url(path) in result.stderr
    nights.storage.write_file(path, content)
    nights.run_sync()


def test_damage_in_a_verified_share_is_reported_until_it_is_repaired(nights):
    nights.deliver_file(f"{NEXT_DAY}/a.dat", make_scans(700_000))
    nights.run_sync()
    path = nights.storage.root / nights.storage.list_files(f"sorted/{NEXT_DAY}")[-1]
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    nights.run_sync("--verify-bytes", 0)
    # Each command reads the last slice with a probability of 4%, so all miss it with one of 1e-11.
    assert any(nights.run_sync("--verify-bytes", 1, expected_status=None).returncode == 1
               for _ in range(600))
    assert str(path) in nights.run_sync("--verify-bytes", 0, expected_status=1).stderr
    assert nights.list_pending_urls() == [NEXT_DAY]
    path.write_bytes(content)
    nights.run_sync("--verify-bytes", 0)
    assert nights.list_pending_urls() == []


def test_host_that_loses_the_dataset_during_the_job_reports_an_unknown_outcome(cluster):
    gate = cluster.create_gate()
    [worker] = cluster.start(1, faults=gate.make_rule("reduce.start"))
    nights = Nights(cluster)
    nights.add_files(f"{DAY}/a.dat")
    host = cluster.enter_context(Namespace("mount"))
    cluster.prefix = host.prefix
    client = nights.start_sync()
    cluster.prefix = ()
    worker.wait_for_fault("reduce.start", "block")
    host.run_command("mount", "-t", "tmpfs", "none", nights.url)
    gate.open()
    assert client.wait_for_exit() == 3, client.read_log()
    assert list(host.resolve_path(nights.url).iterdir()) == []
    nights.run_nightly(DAY)
    nights.check_complete()


@pytest.mark.parametrize("name, day", [(DAY, DAY), (LATE_OUTPUT, DAYS[3])])
def test_command_reads_its_night_and_the_recent_late_outputs(cluster, name, day):
    cluster.start(1)
    nights = Nights(cluster, "--ranges", 1)
    # Directly after another command, the random share is one of these 13 slices of 16 MiB.
    nights.deliver_file(f"{DAY}/a.dat", make_scans(2_000_000))
    nights.run_nightly(DAY)
    nights.sort_new_files(f"{DAY}/b.dat", *(f"{other}/a.dat" for other in DAYS[1:4]))
    [path] = cluster.storage.root.glob(f"sorted/{name}/part-*")
    with open(path, "r+b") as file:
        first_byte = file.read(1)
        file.seek(0)
        file.write(bytes([first_byte[0] ^ 1]))
    nights.run_nightly(day, "--verify-bytes", 0)
    assert str(path) in nights.run_nightly(day, expected_status=1).stderr
