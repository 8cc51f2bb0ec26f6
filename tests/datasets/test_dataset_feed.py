"""`read --since`: formats, shards, costs and refusals. test_feed_histories.py has its algebra."""

import csv
import io
import json

import numpy as np
import pytest

import rangesort
from support.arrow_python import run_arrow_code
from support.datasets import make_scans
from support.nights import DAYS, Nights
from support.records import RECORD_SIZE, make_random_records
from support.text_outputs import COLUMNS, encode_row, encode_rows, get_header
from test_dataset_text import TextDataset

pytestmark = pytest.mark.usefixtures("storage_environment")
FIRST, SECOND, THIRD = DAYS[:3]
REPLACE = ("--changed-files", "replace")


def correct_one_record(nights, path):
    """Returns the record before and after."""
    records = nights.expected_files[path].copy()
    old_record = records[7].tobytes()
    records[7, 28] ^= 1
    nights.expected_files[path] = nights.deliver_file(path, records)
    nights.run_sync(*REPLACE)
    return old_record, records[7].tobytes()


@pytest.mark.all_storages
def test_correction_of_one_record_is_one_deletion_and_one_insertion(nights):
    nights.sort_new_files(f"{FIRST}/a.dat", f"{FIRST}/b.dat", f"{SECOND}/a.dat")
    nights.run_command("tag", "billed")
    old_record, new_record = correct_one_record(nights, f"{FIRST}/a.dat")
    since = ("--since", "billed")
    assert nights.run_read(*since, "--changes", "delete").stdout == old_record
    assert nights.run_read(*since, "--changes", "insert").stdout == new_record
    assert nights.run_read(*since, "--changes", "insert", "--partition", SECOND).stdout == b""
    expected = [("delete", old_record[28]), ("insert", new_record[28])]

    columns = ("--columns", "value=28:1:uint-be")
    lines = nights.run_read(*since, "--format", "jsonl", *columns).stdout.splitlines()
    assert [(row["_change"], row["value"]) for row in map(json.loads, lines)] == expected
    rows = list(csv.reader(io.StringIO(nights.run_read(*since, "--format", "csv").stdout.decode())))
    assert rows[0] == ["parcel_id", "scan_time", "payload", "_change"]
    assert [row[-1] for row in rows[1:]] == ["delete", "insert"]
    records = json.loads(nights.run_read(*since, "--json").stdout)["records"]
    assert [(record["_change"], bytes.fromhex(record["hex"])) for record in records] == [
        ("delete", old_record), ("insert", new_record)]

    feed = rangesort.SortedOutput(nights.url, since="billed")
    nights.run_command("tag", "billed")
    assert list(feed.read_records(changes="insert", key_list=[new_record[:20]])) == [new_record]
    assert list(feed.read_records(changes="insert", key=b"absent")) == []
    [array] = feed.read_arrays()
    assert array["_change"].tolist() == [b"delete", b"insert"]
    assert array.dtype.names == ("parcel_id", "scan_time", "_change")
    with pytest.raises(ValueError, match="changes="):
        feed.read_records()
    assert run_arrow_code(nights.cluster, f"""import rangesort
feed = rangesort.SortedOutput({nights.url!r}, since={feed.since})
rows = feed.read_batches(columns={columns[1]!r}).read_all().to_pylist()""",
                          "[[row['_change'], row['value']] for row in rows]") == [
                              list(item) for item in expected]
    assert nights.run_read(*since, "--format", "csv").stdout.count(b"\n") == 1


@pytest.mark.parametrize("format_name", ["csv", "tsv", "jsonl", "lines"])
def test_text_records_get_a_last_column(cluster, format_name):
    dataset = TextDataset(cluster, format_name)
    rows = dataset.deliver_rows("d1/a")
    dataset.run_sync()
    version = dataset.get_version()
    old_row, new_row = rows[5], (*rows[5][:2], 'two\n"lines"')
    dataset.deliver_rows("d1/a", [*rows[:5], new_row, *rows[6:]])
    dataset.run_sync(*REPLACE)
    result = dataset.run_read("--since", version, "--changes", "insert")
    assert result.stdout == encode_rows(format_name, [new_row])
    content = dataset.run_read("--since", version).stdout
    changes = [(*old_row, "delete"), (*new_row, "insert")]
    if format_name == "jsonl":
        assert list(map(json.loads, content.splitlines())) == [
            dict(zip([*COLUMNS, "_change"], change)) for change in changes]
    else:
        header = get_header(format_name) and encode_row(format_name, [*COLUMNS, "_change"])
        assert content == header + b"".join(encode_row(format_name, row) for row in changes)
    feed = rangesort.SortedOutput(dataset.url, since=version)
    assert list(feed.read_records(changes="delete")) == [encode_row(format_name, old_row)]
    assert run_arrow_code(cluster, f"""import rangesort
rangesort.output.MAX_ARRAY_BYTES = 5
table = rangesort.SortedOutput({dataset.url!r}, since={version}).read_batches().read_all()""",
                          "table['_change'].to_pylist()") == ["delete", "insert"]


@pytest.mark.parametrize(("members", "is_refused"), [
    ('"_change" : 1', True), ('"\\u005fchange":1', True), ('"note":"_change"', False),
    ('"note":{"_change":"\\"}"}', False)])
def test_json_record_gets_no_second_change_member(cluster, storage, members, is_refused):
    record = f'{{"id":1,{members}}}\n'.encode()
    storage.write_file("scans/d1/a.jsonl", record)
    root = storage.get_url("sorted")
    cluster.run_command("dataset", "sync", "--input", storage.get_url("scans/{partition}"),
                        "--output", root, "--key", "id:int", "--workers", 1)
    result = cluster.run_command("read", root, "--since", 0, expected_status=2 * is_refused)
    assert result.stdout == (b"" if is_refused else record[:-2] + b',"_change":"insert"}\n')
    assert cluster.run_command("read", root, "--since", 0, "--changes", "insert").stdout == record


def test_feed_reads_no_unchanged_output(nights):
    nights.sort_new_files(f"{FIRST}/a.dat", f"{SECOND}/a.dat", f"{THIRD}/a.dat", f"{THIRD}/b.dat")
    version = nights.get_version()
    _, new_record = correct_one_record(nights, f"{THIRD}/b.dat")
    nights.delete_output(SECOND)
    nights.delete_output(THIRD)
    assert nights.run_read("--since", version, "--changes", "insert").stdout == new_record


@pytest.mark.parametrize("policy", ["retract", "rebuild"])
def test_feed_from_a_tag_survives_rebuilds_and_a_later_correction(nights, policy):
    nights.sort_new_files(f"{FIRST}/a.dat", f"{FIRST}/b.dat")
    nights.run_command("init", "--corrections", policy)
    nights.run_command("tag", "billed")
    for _ in range(2):
        for name in nights.list_outputs():
            nights.delete_output(name)
        nights.run_sync("--rebuild", FIRST)
        assert nights.run_read("--since", "billed", "--changes", "insert").stdout == b""
    records = correct_one_record(nights, f"{FIRST}/a.dat")
    assert tuple(nights.run_read("--since", "billed", "--changes", kind).stdout
                 for kind in ("delete", "insert")) == records


@pytest.mark.parametrize("has_shard_version", [False, True])
def test_shards_of_a_feed_have_the_bounds_of_a_version(nights, has_shard_version):
    nights.sort_new_files(f"{FIRST}/a.dat", f"{FIRST}/b.dat")
    earlier = nights.get_version()
    records = make_scans(1000)
    records[:500, 12:19] = 0xff  # These move every boundary.
    nights.deliver_file(f"{SECOND}/a.dat", records)
    nights.add_files(f"{FIRST}/a.dat")
    nights.run_sync(*REPLACE)
    later = nights.get_version()
    shard_version = earlier if has_shard_version else later
    for shard in ((index, 4) for index in range(4)):
        def read_shard(changes=None, **arguments):
            output = rangesort.SortedOutput(nights.url, **arguments)
            return set(output.read_records(shard=shard, changes=changes))

        before, after = (read_shard(as_of=version, shard_version=shard_version)
                         for version in (earlier, later))
        assert read_shard(as_of=shard_version) == (before if has_shard_version else after)
        feed = {"since": earlier, "as_of": later,
                "shard_version": earlier if has_shard_version else None}
        assert read_shard("insert", **feed) == after - before
        assert read_shard("delete", **feed) == before - after


def test_records_of_one_key_cancel_in_any_order(cluster):
    cluster.start(1)
    nights = Nights(cluster)
    records = make_random_records(30_000).copy()
    records[:, :28] = 7
    records[100:200] = records[0]
    nights.deliver_file(f"{FIRST}/a.dat", records)
    nights.run_sync()
    version = nights.get_version()
    nights.deliver_file(f"{FIRST}/a.dat", np.delete(records, [100, 101, 5000], axis=0)[::-1])
    nights.run_sync(*REPLACE)
    assert nights.run_read("--since", version, "--changes", "insert").stdout == b""
    content = nights.run_read("--since", version, "--changes", "delete").stdout
    assert sorted(np.frombuffer(content, f"V{RECORD_SIZE}").tolist()) == sorted(
        record.tobytes() for record in records[[0, 0, 5000]])


def test_expired_partition_is_left_out_with_a_warning_of_its_last_changes(nights):
    nights.sort_new_files(f"{FIRST}/a.dat", f"{SECOND}/a.dat", f"{THIRD}/a.dat")
    version = nights.get_version()
    options = ("--since", version, "--format", "jsonl", "--strict")
    nights.run_command("expire", "--partition", FIRST)
    nights.run_command("vacuum", "--retention", "0s")
    assert nights.run_read(*options).stdout == b""
    nights.sort_new_files(f"{SECOND}/late.dat")
    nights.run_command("expire", "--partition", SECOND)
    assert f"partition={SECOND}: it has expired" in nights.run_read(
        *options, expected_status=1).stderr
    with pytest.raises(rangesort.OutputWarning, match="it has expired"):
        rangesort.SortedOutput(nights.url, since=version, strict=True)


def test_invalid_feed_is_refused(nights):
    nights.sort_new_files(f"{FIRST}/a.dat", f"{FIRST}/b.dat")
    version = nights.get_version()
    for options, message in [
            (["--since", 0], "--changes insert or delete"), (["--changes", "insert"], "--since"),
            (["--since", version, "--as-of", version - 1, "--json"], "is after version="),
            (["--since", "absent", "--json"], "no tag=absent"),
            (["--since", 0, "--format", "csv", "--shard", "0/2"], "--as-of"),
            (["--since", version, "--format", "csv", "--key", "a,b"], "expected an integer")]:
        assert message in nights.run_read(*options, expected_status=2).stderr
    result = nights.cluster.run_command("read", f"{nights.url}/{FIRST}", "--since", 0,
                                        "--changes", "insert", expected_status=2)
    assert "all outputs of a partition" in result.stderr and result.stdout == b""
