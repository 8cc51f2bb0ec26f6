"""An open bug: a worker without scratch repeats maps that cannot succeed."""

from support.gated_job import RANGE_COUNT, RECORD_COUNT, GatedJob
from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until
from support.records import create_job, make_random_records
from support.waste import compute_budget_bytes


@mark_known_bug(186)
def test_holders_that_return_in_turn_beside_a_full_worker_repeat_at_most_the_input(cluster):
    job = create_job(cluster.storage, make_random_records(RECORD_COUNT), "--ranges", RANGE_COUNT,
                     key="0:10")
    gated = GatedJob(cluster, "reduce.start", 1, job)
    holders = gated.add_workers(2)
    gated.run_to_gate()
    gated.add_workers(1, "--scratch-limit", job.records.size // 100)
    for holder in holders:
        holder.pause()
    for holder in holders:
        holder.kill()
    gated.wait_for_status(lambda status: "scratch" in (status["blocked_reason"] or ""))
    first, second = sorted(holders, key=lambda holder: holder.count_faults("map.start"))
    map_counts = [holder.count_faults("map.start") for holder in holders]
    first.start(gated.faults)
    wait_until(lambda: first.count_faults("map.start") >= sum(map_counts),
               "the first holder reruns the maps of the second")
    second.start(gated.faults)
    status = gated.run_to_success()
    assert gated.list_events("runs_adopted")
    assert (sum(holder.count_faults("map.start") for holder in holders)
            <= sum(map_counts) + max(map_counts))
    # Six failed maps of an eighth of the input each, and every map at most once.
    assert status["reexecuted_bytes"] <= 1.75 * status["input_bytes"]
    with expect_bug():
        assert status["reexecuted_bytes"] <= status["input_bytes"] + compute_budget_bytes(status)
