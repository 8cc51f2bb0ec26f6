"""Open bugs of readers."""

import rangesort
from support.known_bug import expect_bug, mark_known_bug


@mark_known_bug(830)
def test_array_key_of_printable_bytes_selects_one_id(cluster, storage):
    records = [number.to_bytes(4, "big") + b"\1\2\3\4" for number in (0x41424300, 0x41424320)]
    storage.write_file("scans.dat", b"".join(records))
    url = storage.get_url("sorted")
    cluster.run_command("sort", "--input", storage.get_url("scans.dat"), "--output", url,
                        "--record-size", 8, "--key", "id=0:4", "--workers", 1)
    output = rangesort.SortedOutput(url)
    selected_records = list(output.read_records(key=next(output.read_arrays())["id"][0]))
    with expect_bug():
        assert selected_records == records[:1]
