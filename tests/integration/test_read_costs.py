"""The memory of a read of many outputs, and the probes of a lookup."""

import re
import subprocess
import tracemalloc
from pathlib import Path

import numpy as np
import pytest

import rangesort
from rangesort.output_files import OutputFiles
from support.cluster import BINARY
from support.inputs import InputTree
from support.outputs import get_output_url, publish_records
from support.process import USES_SANITIZER
from support.reader_warnings import list_warnings
from support.records import make_records

MIB = 2**20


@pytest.mark.skipif(USES_SANITIZER, reason="the sanitizer's own memory is part of the RSS")
def test_many_outputs_share_the_read_ahead(cluster):
    output_count = 256
    url = get_output_url(publish_records(cluster, make_records(40_000), range_count=1))
    with subprocess.Popen([BINARY, "read", *[url] * output_count, "--duplicate-files", "keep"],
                          stdout=subprocess.PIPE) as reader:
        assert len(reader.stdout.read(300 * MIB)) == 300 * MIB
        status = Path(f"/proc/{reader.pid}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024 < output_count * 1.5 * MIB


def test_python_keeps_the_sources_of_only_two_batches(cluster, monkeypatch):
    monkeypatch.setattr("rangesort.merged_outputs.BATCH_SOURCE_COUNT", 1)
    cluster.start(1)
    tree = InputTree(cluster)
    paths = [f"in/{index:03}.dat" for index in range(200)]
    tree.write_files(*paths, record_count=16)
    url = get_output_url(tree.sort(["in"], "night", paths))

    def measure_peak_bytes(output_count):
        tracemalloc.start()
        try:
            rangesort.SortedOutput(*[url] * output_count, duplicate_files="keep")
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    assert measure_peak_bytes(16) < 2 * measure_peak_bytes(2)


def test_python_compares_sources_across_batches(cluster, monkeypatch):
    monkeypatch.setattr("rangesort.merged_outputs.BATCH_SOURCE_COUNT", 1)
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat", "in/b.dat.part", "other/c.dat")
    tree.sort(["in"], "night", ["in/a.dat"], ("--max-bad-files", 1))
    tree.sort(["other"], "next", ["other/c.dat"])
    tree.move_file("in/b.dat.part", "in/b.dat")
    tree.sort(["in"], "repair", ["in/b.dat"], ("--exclude-sorted", tree.get_url("night")))
    urls = list(map(tree.get_url, ["night", "next", "repair"]))
    assert list_warnings(cluster, *urls) == []
    assert "omitted_files" in list_warnings(cluster, *urls[:2])[0]
    for url in urls:
        with pytest.raises(ValueError, match="would be held twice"):
            rangesort.SortedOutput(*urls, url)


def test_python_lookup_does_not_search_for_each_padding_byte(cluster, monkeypatch):
    content = b"".join(f"P{number:<99}".encode() for number in range(1000))
    job = publish_records(cluster, np.frombuffer(content, np.uint8).reshape(-1, 100).copy(),
                          range_count=1, key="id=0:90")
    positions = []
    read_key = OutputFiles.read_key
    monkeypatch.setattr(OutputFiles, "read_key", lambda output, position:
                        positions.append(position) or read_key(output, position))
    records = rangesort.SortedOutput(get_output_url(job)).read_records(key="P5")
    assert list(records) == [content[500:600]]
    assert 0 < len(positions) < 200
