"""Workers that reach the coordinator, but do not reach their peers or cannot be reached by them."""

import pytest

from support.gated_job import TRACE_RULES, GatedJob
from support.hosts import OTHER_HOST_IP, make_host_name_prefix, start_two_hosts
from support.records import create_job, make_records
from support.waste import check_extra_attempts, check_within_budget

PEER_IP = "198.51.100.1"
UNUSED_MAC_ADDRESS = "02:00:00:00:00:01"


@pytest.mark.parametrize("worker_count", [40, pytest.param(150, marks=pytest.mark.large)])
def test_holders_are_not_blamed_for_one_reducer_whose_packets_are_dropped(cluster, worker_count):
    main_host, other_host = start_two_hosts(cluster)
    main_host.run_command("ip", "address", "add", f"{PEER_IP}/32", "dev", "eth0")
    other_host.run_command("ip", "route", "add", PEER_IP, "dev", "eth0")
    other_host.run_command("ip", "neighbour", "add", PEER_IP, "lladdr", UNUSED_MAC_ADDRESS,
                           "dev", "eth0")
    gated = GatedJob(cluster, "reduce.start", 1, create_job(
        cluster.storage, make_records(worker_count * 11_000), "--ranges", 2 * worker_count))
    # The peers' reduces wait at the gate, or their backups would end the job before any blame.
    gated.add_workers(worker_count - 1, address=f"{PEER_IP}:0")
    [isolated_worker] = cluster.start(1, address=f"{OTHER_HOST_IP}:0", prefix=other_host.prefix,
                                      faults=TRACE_RULES)
    gated.submit()

    def check_maps_and_list_events(status):
        check_extra_attempts(status["maps"])
        return gated.list_events("worker_isolated")

    gated.wait_for_status(check_maps_and_list_events)
    event = gated.list_events("worker_isolated")[0]
    assert cluster.get_worker_status(isolated_worker)["worker_id"] in event["message"]
    status = gated.run_to_success()
    assert status["workers"]["lost"] == 0
    check_extra_attempts(status["maps"])
    check_extra_attempts(status["reduces"], isolated_worker.count_faults("reduce.start"))


def test_worker_that_advertises_loopback_to_other_hosts_gets_no_map(cluster):
    _, other_host = start_two_hosts(cluster)
    gated = GatedJob(cluster, "reduce.start", 1)
    # Their reduces wait at the gate, so the first complete range has been fetched across the link.
    loopback_workers = gated.add_workers(2, address="127.0.0.1:0")
    other_workers = cluster.start(2, address=f"{OTHER_HOST_IP}:0",
                                  prefix=make_host_name_prefix(other_host, "other-host"))
    gated.submit()
    gated.wait_for_status(lambda status: status["reduces"]["completed"] > 0)
    problems = {worker: cluster.get_worker_status(worker)["problem"] or ""
                for worker in cluster.workers}
    status = gated.run_to_success()
    assert status["maps"]["reruns"] == 0
    check_within_budget(status)
    for worker in loopback_workers:
        assert "loopback" in problems[worker]
        assert worker.count_faults("map.start") == 0
    assert not any(problems[worker] for worker in other_workers)
