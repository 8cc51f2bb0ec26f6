"""The limit of the input list applies to names as the list encodes them."""

import os

import pytest

from support.records import Job, make_random_records

# JSON has 6 bytes for a control character, so that 20,000 names take over 384 MiB.
FILE_COUNT = 20_000
DIRECTORY_DEPTH = 14


@pytest.mark.parametrize(("character", "is_refused"), [("d", False), ("\x01", True)])
def test_names_count_with_their_encoded_size(cluster, character, is_refused):
    records = make_random_records(FILE_COUNT)
    directory = cluster.storage.root.joinpath("input", *[character * 250] * DIRECTORY_DEPTH)
    os.makedirs(directory)
    for index, record in enumerate(records):
        (directory / f"{index}.dat").write_bytes(record.tobytes())
    cluster.start(1)
    job = Job(cluster.storage, records, key="0:10", options=("--record-terminator", "none"))
    result = cluster.run_command("submit", *cluster.get_coordinator_option(), *job.get_options(),
                                 "--dry-run", expected_status=2 if is_refused else 0)
    assert ("exceeds the limit of 384 MiB" in result.stderr) == is_refused
