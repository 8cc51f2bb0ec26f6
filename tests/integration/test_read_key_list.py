"""`read --key-list`, and the same argument in Python."""

import random

import numpy as np
import pytest

import rangesort
from support.checker import read_manifest
from support.outputs import damage_range, get_output_url, pin_urls, publish_records
from support.records import KEY, make_records, sort_records
from support.text_outputs import encode_row, encode_rows, get_order, make_scans, sort_scans

pytestmark = pytest.mark.usefixtures("storage_environment")


def read_keys(cluster, urls, content, *options, **arguments):
    path = cluster.directory / "keys.txt"
    path.write_bytes(content)
    return cluster.run_command("read", *urls, "--key-list", path, *options, **arguments)


def make_parcel_id(number):
    return b"1Z999AA10123" + number.to_bytes(8, "big")


@pytest.mark.all_storages
@pytest.mark.parametrize("compression", [None, "zstd"])
def test_sparse_and_dense_lists_select_their_parcels(cluster, compression):
    jobs = [publish_records(cluster, make_records(count, 20_000, seed=count), 3,
                            compression=compression, directory=f"input-{count}",
                            output=f"output-{count}") for count in (150_000, 2000)]
    urls = list(map(get_output_url, jobs))
    generator = random.Random(1)
    for key_count in (0, 1, 40, 15_000):
        numbers = generator.choices(range(21_000), k=key_count)
        parcel_ids = list(map(make_parcel_id, numbers))
        content = "".join(f"0x{value.hex()}\r\n\n" for value in parcel_ids).encode()
        for count in (1, 2):
            records = sort_records(np.vstack([job.records for job in jobs[:count]]), KEY)
            expected = records[np.isin(records[:, 12:20].copy().view(">u8").ravel(), numbers)]
            assert read_keys(cluster, urls[:count], content).stdout == expected.tobytes()
        output = rangesort.SortedOutput(*pin_urls(cluster, *urls))
        assert b"".join(record for index in range(3) for record in output.read_records(
            key_list=parcel_ids, shard=(index, 3))) == expected.tobytes()


@pytest.mark.parametrize("order", ["", ":desc"])
def test_each_key_selects_what_key_does(cluster, order):
    values = [b"a\0\0", b"a  ", b"a \0", b"a\0 ", b"a\1 ", b"a b", b"ab ", b"b\0\0", b"\xff" * 3]
    records = np.array([list(value + bytes([number, index])) for index, value in enumerate(values)
                        for number in (0, 32, 255)], np.uint8)
    url = get_output_url(publish_records(cluster, records, 2, key=f"0:3{order},3:1:uint-be"))
    all_records = cluster.run_command("read", url).stdout
    keys = ["a", "a ", "0x61", "a,32", "a,0", "a b,255", "ab", "0xffffff", "0xffffff,255", "c"]
    results = {key: cluster.run_command("read", url, "--key", key).stdout for key in keys}
    for seed in range(30):
        listed = random.Random(seed).sample(keys, 1 + seed % 4)
        selected = {results[key][offset:offset + 5] for key in listed
                    for offset in range(0, len(results[key]), 5)}
        assert read_keys(cluster, [url], "\n".join(listed).encode()).stdout == b"".join(
            record for offset in range(0, len(all_records), 5)
            if (record := all_records[offset:offset + 5]) in selected), listed


def test_ranges_without_a_listed_key_are_not_read(cluster):
    job = publish_records(cluster, make_records(120_000, 10_000), 6)
    assert len(read_manifest(job)["ranges"]) == 6
    for range_index in (1, 2, 4):
        damage_range(job, range_index, "missing")
    output = rangesort.SortedOutput(get_output_url(job))
    numbers = [*range(100, 200), 5800, 9900]
    assert len(list(output.read_records(key_list=map(make_parcel_id, numbers)))) == np.isin(
        job.records[:, 12:20].copy().view(">u8"), numbers).sum()
    with pytest.raises(rangesort.DataLossError):
        output.read_records(key_list=[make_parcel_id(100), make_parcel_id(2500)])


@pytest.mark.parametrize("format_name", ["csv", "jsonl", "lines"])
def test_text_keys(cluster, format_name):
    cluster.start(1)
    generator = random.Random(format_name)
    parts = [make_scans(generator, 12_000), make_scans(generator, 500)]
    if format_name != "lines":
        parts[1] += [("two\nlines", 1, "x"), ('a"b', 1, "x")]
    urls = [get_output_url(sort_scans(cluster, cluster.storage, format_name, rows, "--stable",
                                      name=f"output-{index}")) for index, rows in enumerate(parts)]
    depots = ["d199", "é", 'a,"b"', "absent", "d3", "d3", "two\nlines", 'a"b']
    for count in (1, 2):
        rows = sorted((row for rows in parts[:count] for row in rows
                       if row[0] in depots or row[:2] == ("hub", None)), key=get_order)
        content = 'd199\né\r\n"a,""b"""\nabsent\na"b\n\nd3\nd3\n"two\nlines"\nhub,\n'.encode()
        assert read_keys(cluster, urls[:count], content).stdout == encode_rows(format_name, rows)
    assert list(rangesort.SortedOutput(*urls).read_records(key_list=[*depots, ("hub", None)])) == [
        encode_row(format_name, row) for row in rows]


def test_key_of_a_whole_line_is_taken_unchanged(cluster):
    cluster.storage.write_file("input.txt", b'a\na\r\n\n"b\nab\nc\n')
    url = cluster.storage.get_url("output")
    cluster.run_command("sort", "--input", cluster.storage.get_url("input.txt"), "--output", url,
                        "--workers", 1, "--memory", cluster.storage.worker_memory)
    assert read_keys(cluster, [url], b'"b\na\r\n\nc').stdout == b'\n"b\na\r\nc\n'
    output = rangesort.SortedOutput(url)
    assert list(output.read_records(key_list=["", "a", "ab\nc"])) == [b"\n", b"a\n"]
    assert list(output.read_records(key="")) == [b"\n"]
    assert len(list(output.read_records(prefix="", from_key=""))) == 6
    for key in (["a"], bytearray(b"a")):
        with pytest.raises(TypeError):
            output.read_records(key=key)


def test_invalid_list_is_refused(cluster):
    url = get_output_url(publish_records(cluster, make_records(100), 1))
    result = read_keys(cluster, [url], b"a\n\na,soon\n", expected_status=2)
    assert '--key-list line=3: key value "soon"' in result.stderr and result.stdout == b""
    cluster.run_command("read", url, "--key-list", cluster.directory / "absent", expected_status=2)
    with pytest.raises(TypeError, match="iterable of keys"):
        rangesort.SortedOutput(url).read_records(key_list="keys.txt")


def test_keys_that_an_export_has_decorated_are_refused(cluster):
    url = get_output_url(publish_records(cluster, make_records(10)))
    for content in (b'"P001"\n', b"P001\t\n"):
        assert "line=1" in read_keys(cluster, [url], content, expected_status=2).stderr
    with open(cluster.directory / "keys.txt") as file, pytest.raises(TypeError, match="key_list"):
        rangesort.SortedOutput(url).read_records(key_list=file)
