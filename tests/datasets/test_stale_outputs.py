"""Nobody takes the files of a corrected or superseded output for its records, and vacuum deletes
only the outputs that the log has released."""

import shutil
import stat
import subprocess

import pytest

from support.datasets import RETRACT
from support.nights import DAYS
from support.records import KEY

DAY, NEXT_DAY = DAYS[:2]
REPLACE = ("--changed-files", "replace")
MARKER_NAME = "part--retracted"


def run_cat(nights, day):
    paths = sorted(nights.storage.root.glob(f"sorted/{day}*/part-*"))
    return subprocess.run(["cat", *paths], stdout=subprocess.DEVNULL).returncode


def change_night(nights, change, **arguments):
    """Corrects or withdraws DAY/a.dat, or compacts its night."""
    if change == "correct":
        return nights.run_sync(*REPLACE, **arguments)
    if change == "withdraw":
        return nights.withdraw_file(f"{DAY}/a.dat", **arguments)
    return nights.run_command("compact", *nights.get_cluster_options(), **arguments)


def sort_standalone(nights, name):
    nights.cluster.run_client("submit", "--input", nights.get_file_url(name), "--key", KEY,
                              "--output", f"{nights.url}/{name}", "--stable")


def run_vacuum(nights, **arguments):
    return nights.run_command("vacuum", "--retention", "0s", **arguments)


@pytest.mark.parametrize("change", ["correct", "withdraw", "compact"])
def test_cat_and_the_reader_of_a_copy_fail_for_a_stale_output(nights, change):
    nights.sort_new_files(f"{DAY}/a.dat", f"{DAY}/b.dat", f"{NEXT_DAY}/a.dat")
    assert run_cat(nights, DAY) == 0
    if change == "correct":
        nights.add_files(f"{DAY}/a.dat")
    change_night(nights, change)
    assert (run_cat(nights, DAY), run_cat(nights, NEXT_DAY)) == (1, 0)
    copy = shutil.copytree(nights.storage.root / "sorted" / DAY, nights.storage.root / "copy")
    assert MARKER_NAME in nights.cluster.run_command("read", copy, expected_status=1).stderr

    # As in a dataset of release 2.0.
    (nights.storage.root / "sorted" / DAY / MARKER_NAME).rmdir()
    nights.run_command("vacuum")
    assert run_cat(nights, DAY) == 1
    change_night(nights, "compact")
    run_vacuum(nights)
    assert run_cat(nights, DAY) == 0 and not (nights.storage.root / "sorted" / DAY).exists()


@pytest.mark.parametrize("change", ["correct", "withdraw", "compact"])
def test_adopted_dataset_gets_no_stale_output_without_consent(nights, change):
    nights.add_files(f"{DAY}/a.dat")
    sort_standalone(nights, DAY)
    nights.sort_new_files(f"{DAY}/b.dat")
    if change == "correct":
        correction = nights.deliver_file(f"{DAY}/a.dat")
    result = change_night(nights, change, expected_status=2)
    assert f"`rangesort dataset init {nights.url} {' '.join(RETRACT)}`" in result.stderr
    assert run_cat(nights, DAY) == 0
    nights.check_expected_files()

    nights.run_command("init", *RETRACT)
    change_night(nights, change)
    if change == "correct":
        nights.expected_files[f"{DAY}/a.dat"] = correction
    elif change == "withdraw":
        del nights.expected_files[f"{DAY}/a.dat"]
    nights.check_complete()


@pytest.mark.parametrize("linked_path", ["2027", f"2027/{DAY}"])
def test_vacuum_names_a_linked_output_and_deletes_the_others(nights, linked_path):
    root = nights.storage.root
    for day in (DAY, "2028-01-01"):
        nights.deliver_file(f"{day[:4]}/{day}/a.dat")
        sort_standalone(nights, f"{day[:4]}/{day}")
    nights.run_command("init")
    (root / "sorted" / linked_path).rename(root / "archive")
    (root / "sorted" / linked_path).symlink_to(root / "archive")
    archived_paths = nights.storage.list_files("archive")
    nights.run_command("expire", "--partition", "*")
    assert f"link path={root}/sorted/{linked_path};" in run_vacuum(nights, expected_status=1).stderr
    assert nights.storage.list_files("archive") == archived_paths
    assert not (root / "sorted/2028/2028-01-01").exists()
    (root / "sorted" / linked_path).unlink()
    run_vacuum(nights)


@pytest.mark.all_storages
def test_vacuum_deletes_no_foreign_file_among_the_leases(nights, storage):
    nights.sort_new_files(f"{DAY}/a.dat")
    paths = ["sorted/_dataset/leases/invoices/2027-01", "sorted/_dataset/leases/notes-2027"]
    for path in paths:
        storage.write_file(path, b"content")
    run_vacuum(nights)
    assert storage.list_files("sorted/_dataset/leases") == paths


def test_vacuum_deletes_a_returned_output_but_not_another_one_at_its_path(nights):
    nights.sort_new_files(f"{DAY}/a.dat", f"{DAY}/b.dat")
    path = nights.storage.root / "sorted" / DAY
    backup = shutil.copytree(path, nights.storage.root / "backup")
    change_night(nights, "compact")
    run_vacuum(nights)
    backup.rename(path)
    assert DAY in run_vacuum(nights).stdout.decode() and not path.exists()

    nights.deliver_file(f"{DAY}/c.dat")
    sort_standalone(nights, DAY)
    run_vacuum(nights)
    assert str(path) in nights.run_read("--strict", expected_status=1).stderr
    assert "move it out of the dataset" in nights.run_sync(expected_status=2).stderr
    path.rename(nights.storage.root / "moved")
    nights.add_files(f"{DAY}/c.dat")
    nights.run_sync()
    nights.check_complete()


def test_rebuild_restores_the_access_of_the_only_output(nights):
    path = nights.storage.root / "sorted" / DAY
    nights.run_command("init")
    path.mkdir(0o700)
    nights.sort_new_files(f"{DAY}/a.dat")
    shutil.rmtree(path)
    nights.run_nightly(DAY)
    assert stat.S_IMODE(path.stat().st_mode) == 0o700
    nights.check_complete()
