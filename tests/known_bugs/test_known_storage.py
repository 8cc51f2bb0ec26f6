"""The open parts of bugs in storage that breaks its own contract."""

import pytest

from support.delayed_segment import replace_segment_by_delayed_put
from support.known_bug import expect_bug, mark_known_bug
from support.records import create_job, make_records


@mark_known_bug(57)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_delayed_takeover_replaces_no_segment_of_the_leader(cluster, storage, minio_server):
    job = create_job(storage, make_records(1000))
    _, log = replace_segment_by_delayed_put(cluster, minio_server, job, is_takeover=True)
    with expect_bug():
        assert "corrupt state log" not in log
