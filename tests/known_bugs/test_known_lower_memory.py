"""An open bug: a `sort` that discards its ranges for a lower --memory leaves new files late."""

import json

from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until
from support.records import create_job, make_random_records, make_records


@mark_known_bug(689)
def test_sort_that_discards_its_ranges_takes_a_new_file(cluster):
    job = create_job(cluster.storage, make_records(400_000), "--ranges", 2)
    command = ("sort", *job.get_options(), "--json", "--workers", 1, "--threads", 1, "--memory")
    # The gate keeps the failure of the second range from aborting the first.
    gate = cluster.create_gate()
    first = cluster.start_process(*command, "256MiB", faults=(
        f"{gate.make_rule('output.create', 2)},output.create=enospc@2+,"
        "coordinator.after_log.acceptance=sleep:0"))
    wait_until(lambda: any(b"point=coordinator.after_log.acceptance" in path.read_bytes()
                           for path in cluster.storage.root.glob(".rangesort-sort-*/**/*.log")),
               "the first range is accepted")
    gate.open()
    assert first.wait_for_exit() == 1
    cluster.storage.write_file("input/new.dat", make_random_records(1000, seed=9).tobytes())
    second = cluster.start_process(*command, "16MiB")
    assert second.wait_for_exit() == 0
    with expect_bug():
        assert json.loads(second.stdout_path.read_text())["late_files"] == []
