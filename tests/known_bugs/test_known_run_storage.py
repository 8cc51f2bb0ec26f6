"""Open bugs of run storage."""

from support.checker import check_output
from support.known_bug import expect_bug, mark_known_bug
from support.records import create_job, make_records

# MinIO reads and verifies a whole block of this size for each request.
STORE_BLOCK_BYTES = 2**20
# A run's footer and indexes, and its last partial block.
MAX_OTHER_READS_PER_RUN = 6


@mark_known_bug(778)
def test_holder_of_many_stored_runs_reads_whole_blocks(cluster):
    cluster.start(1, "--scratch-limit", "16KiB", faults="run_storage.read=sleep:0")
    records = make_records(600_000)
    job = create_job(cluster.storage, records, "--ranges", 200,
                     "--run-storage", cluster.storage.get_url("runs"))
    run_count = cluster.run_job(job)["maps"]["total"]
    check_output(job)
    read_count = cluster.count_faults("run_storage.read")
    assert read_count > 0
    with expect_bug():
        assert read_count <= records.size / STORE_BLOCK_BYTES + MAX_OTHER_READS_PER_RUN * run_count
