"""Bounds and messages that text input breaks."""

import json

from support.known_bug import check_disabled_unit_test, expect_bug, mark_known_bug
from support.peak_memory import measure_peak_rss_bytes


def sort_csv(cluster, rows, *options, expected_status=0):
    """Returns the job's status and the command's messages."""
    storage = cluster.storage
    storage.write_file("input/a.csv", b"key,value\n" + b"".join(rows))
    result = cluster.run_command(
        "sort", "--input", storage.get_url("input"), "--output", storage.get_url("output"),
        "--workers", 1, "--json", *options, expected_status=expected_status)
    return json.loads(result.stdout), result.stderr


@mark_known_bug(700)
def test_keys_that_agree_in_1_kib_give_balanced_ranges(cluster, storage):
    sort_csv(cluster, [b"%s%05d,1\n" % (b"k" * 1100, index) for index in range(20_000)], "--key",
             "key", "--ranges", 2)
    sizes = [path.stat().st_size for path in storage.root.glob("output/part-*")]
    with expect_bug():
        assert max(sizes) <= 1.1 * sum(sizes) / 2


@mark_known_bug(762)
def test_advice_for_one_bad_record_names_its_limit(cluster):
    rows = [b"%d,1\n" % index for index in range(1000)]
    status, messages = sort_csv(cluster, [*rows, b"x,1\n"], "--key", "key:int", expected_status=1)
    with expect_bug():
        assert "--max-bad-records" in messages + json.dumps(status)


@mark_known_bug(706)
def test_read_counts_its_key_list_against_its_memory(cluster, storage):
    sort_csv(cluster, [b"a,1\n"], "--key", "key")
    storage.write_file("keys", b"".join(b"%020d\n" % index for index in range(1_000_000)))
    peak_bytes = measure_peak_rss_bytes(cluster, "read", storage.get_url("output"), "--key-list",
                                        storage.get_url("keys"), "--memory", "32MiB")
    with expect_bug():
        assert peak_bytes <= (32 + 32) << 20


@mark_known_bug(698)
def test_distinct_records_of_one_key_give_balanced_ranges(cluster, storage):
    sort_csv(cluster, [b"a,%06d\n" % index for index in range(100_000)], "--key", "key",
             "--duplicate-records", "skip", "--ranges", 2)
    sizes = [path.stat().st_size for path in storage.root.glob("output/part-*")]
    with expect_bug():
        assert max(sizes) <= 1.1 * sum(sizes) / 2


@mark_known_bug(697)
def test_wrong_split_guesses_of_nested_csv_are_repaired_in_few_rounds():
    check_disabled_unit_test("text", "RoundsDoNotGrowWithTheNumberOfParts")


@mark_known_bug(707)
def test_pending_record_of_keep_last_is_not_on_the_heap():
    check_disabled_unit_test("output", "PendingRecordIsNotCopiedToTheHeap")
