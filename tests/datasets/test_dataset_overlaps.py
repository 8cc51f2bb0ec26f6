"""A file that overlaps a source or a range of a dataset is pending, and holds back no other."""

import numpy as np
import pytest

from support.checker import read_manifest
from support.datasets import make_scans
from support.nights import DAYS
from support.records import RECORD_SIZE, make_records

FILLER = np.full((20, RECORD_SIZE), ord(" "), np.uint8)


def sort_night_and_read_range(nights, *options, range_index=1):
    nights.add_files(f"{DAYS[0]}/a.dat", f"{DAYS[0]}/b.dat")
    nights.run_nightly(DAYS[0], "--ranges", 3, *options)
    path = read_manifest(nights.make_nightly_job(DAYS[0]))["ranges"][range_index]["path"]
    content = nights.storage.read_file(f"sorted/{DAYS[0]}/{path}")
    return np.frombuffer(content, np.uint8).reshape(-1, RECORD_SIZE)


def check_copies_are_pending(nights, copies):
    for path, records in copies.items():
        nights.deliver_file(path, records)
    for _ in range(2):
        nights.run_sync(expected_status=4)
        nights.check_pending(*copies)


@pytest.mark.parametrize("day", DAYS[:2])
@pytest.mark.parametrize("change", ["grown at its start", "grown at both ends", "last 16 records"])
def test_copy_of_a_source_is_pending_until_it_is_named(nights, day, change):
    original = nights.add_files(f"{DAYS[0]}/a.dat")
    nights.expected_files["large"] = nights.deliver_file(f"{DAYS[0]}/large.dat", make_scans(5000))
    nights.run_sync()
    parts = {"grown at its start": [make_scans(5000), original],
             "last 16 records": [original[-16:]],
             "grown at both ends": [make_scans(50), original, make_scans(50)]}[change]
    nights.expected_files["new"] = nights.deliver_file(f"{day}/new.dat", make_scans(16))
    check_copies_are_pending(nights, {f"{day}/b.dat.gz": np.vstack(parts)})
    nights.run_sync("--allow-overlap", "b.*")
    nights.expected_files["copy"] = np.vstack(parts)
    nights.check_complete()


@pytest.mark.parametrize("is_original_first", [True, False])
def test_day_and_the_month_that_has_it_in_its_middle_overlap(nights, is_original_first):
    month = make_scans(60_000)
    first, second = [month[30_000:32_000], month][::1 if is_original_first else -1]
    nights.expected_files["first"] = nights.deliver_file(f"{DAYS[0]}/a.dat", first)
    nights.run_sync()
    nights.expected_files["new"] = nights.deliver_file(f"{DAYS[1]}/new.dat", make_scans(16))
    check_copies_are_pending(nights, {f"{DAYS[1]}/b.dat.gz": second})
    nights.check_expected_files()


@pytest.mark.parametrize("is_original_first", [True, False])
def test_half_hour_and_the_week_that_has_it_in_its_middle_overlap(nights, is_original_first):
    week = make_records(336 * 2500, seed=109)
    first, second = [week[333_333:335_833], week][::1 if is_original_first else -1]
    nights.deliver_file(f"{DAYS[0]}/a.dat", first)
    nights.run_sync()
    nights.deliver_file(f"{DAYS[1]}/b.dat", second)
    assert "overlapping" in nights.run_sync(expected_status=4).stderr
    assert nights.list_pending_urls() == [nights.get_file_url(f"{DAYS[1]}/b.dat")]
    assert len(nights.run_read().stdout) == first.nbytes


@pytest.mark.all_storages
def test_changed_copies_of_a_range_are_pending_until_they_are_kept(nights):
    records = sort_night_and_read_range(nights)
    copies = {f"{DAYS[0]}/{name}": np.vstack(parts) for name, parts in {
        "equal.dat": [records], "cut.dat": [records[:100]], "cut.dat.gz": [records[:120]],
        "grown.dat": [records, make_scans()], "prepended.dat": [make_scans(), records]}.items()}
    check_copies_are_pending(nights, copies)
    assert f"range path={DAYS[0]}/" in nights.run_command("files").stdout.decode()
    nights.run_sync("--duplicate-files", "keep")
    nights.expected_files.update(copies)
    nights.check_complete()


def test_copies_of_a_large_range_that_starts_with_filler_are_pending(nights):
    nights.declare_sparse_dates()
    nights.expected_files["padded"] = nights.deliver_file(
        f"{DAYS[0]}/padded.dat", np.vstack([make_scans(20_000), FILLER]))
    records = sort_night_and_read_range(nights, range_index=0)
    assert (records[:len(FILLER)] == FILLER).all()
    nights.add_files(f"{DAYS[2]}/a.dat")
    for name, copy in {"cut": records[:200], "whole": records, "reversed": records[::-1]}.items():
        check_copies_are_pending(nights, {f"{DAYS[2]}/{name}.dat": copy})
        nights.delete_file(f"{DAYS[2]}/{name}.dat")
        nights.run_command("acknowledge", "--file", nights.get_file_url(f"{DAYS[2]}/{name}.dat"))


def test_file_that_shares_only_its_first_record_with_a_range_is_sorted(nights):
    records = np.vstack([sort_night_and_read_range(nights)[:1], make_scans()])
    nights.expected_files["late"] = nights.deliver_file(f"{DAYS[0]}/late.dat", records)
    nights.run_sync()
    nights.check_complete()


@pytest.mark.parametrize("name, cut_bytes", [("c.dat.part", 0), ("c.dat", 50)])
def test_unfinished_copy_of_a_range_stays_a_bad_file(nights, name, cut_bytes):
    nights.deliver_file(f"{DAYS[0]}/{name}", sort_night_and_read_range(nights)[:50],
                        cut_bytes=cut_bytes)
    nights.add_files(f"{DAYS[0]}/late.dat")
    nights.run_sync(expected_status=4)
    nights.check_pending(f"{DAYS[0]}/{name}")
    assert "omitted: " in nights.run_read().stderr


def test_damaged_cache_of_range_samples_hides_no_copy(nights):
    records = sort_night_and_read_range(nights)
    [path] = [path for path in nights.storage.list_files("sorted") if path.endswith(".ranges")]
    nights.sort_new_files(f"{DAYS[1]}/a.dat")
    nights.storage.write_file(path, nights.storage.read_file(path)[1:])
    check_copies_are_pending(nights, {f"{DAYS[0]}/cut.dat": records[:100]})
