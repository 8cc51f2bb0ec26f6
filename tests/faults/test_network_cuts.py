"""Connections that are silently cut, in one or both directions, or reset."""

import pytest

from support.checker import check_output, get_output_versions, list_leftovers
from support.gated_job import TRACE_RULES, GatedJob
from support.hosts import OTHER_HOST_IP, make_host_name_prefix, start_two_hosts
from support.process import wait_until
from support.proxy import TO_CLIENT, TO_SERVER
from support.records import create_job, make_records
from support.waste import check_extra_attempts, check_within_budget


def check_return_changes_nothing(gated, heal_network):
    versions = get_output_versions(gated.job)
    heal_network()
    gated.cluster.wait_for_workers()
    gated.wait_for_empty_scratch()
    wait_until(lambda: not list_leftovers(gated.job), "the stale files are deleted")
    assert get_output_versions(gated.job).items() <= versions.items()
    check_output(gated.job)


@pytest.mark.all_storages
@pytest.mark.parametrize("directions", [(TO_SERVER, TO_CLIENT), (TO_SERVER,), (TO_CLIENT,)],
                         ids="+".join)
def test_worker_is_cut_off_from_the_coordinator(cluster, directions):
    gated = GatedJob(cluster)
    [victim] = gated.add_workers(1, proxied=True)
    gated.add_workers(2)
    gated.run_to_gate()
    victim.coordinator_proxy.cut(directions)
    assert gated.run_to_success(is_cleaned_up=False)["reduces"]["reruns"] == 0
    assert victim.coordinator_proxy.blocked_chunk_count > 0
    check_return_changes_nothing(gated, victim.coordinator_proxy.heal)


@pytest.mark.all_storages
def test_holder_is_cut_off_from_reducers_but_sends_heartbeats(cluster):
    gated = GatedJob(cluster)
    [holder] = gated.add_workers(1, proxied=True)
    gated.add_workers(2)
    gated.run_to_gate()
    holder.fetch_proxy.cut()
    status = gated.run_to_success()
    assert holder.fetch_proxy.blocked_chunk_count > 0
    assert status["workers"]["lost"] == 0
    assert gated.list_events("task_failed") == []


@pytest.mark.all_storages
def test_every_connection_is_reset(cluster):
    gated = GatedJob(cluster)
    workers = gated.add_workers(3, proxied=True)
    gated.run_to_gate()
    for worker in workers:
        worker.fetch_proxy.reset_connections()
        worker.coordinator_proxy.reset_connections()
    wait_until(lambda: len(gated.list_events("runs_adopted")) == 3, "all workers reconnect")
    # No map can succeed from here on.
    cluster.storage.delete_directory("input")
    assert gated.run_to_success()["reduces"]["reruns"] == 0


@pytest.fixture
def other_host(cluster):
    return start_two_hosts(cluster)[1]


def test_reducer_that_reaches_no_holder_is_replaced_and_no_map_reruns(cluster, other_host):
    gated = GatedJob(cluster)
    gated.add_workers(3, address="127.0.0.1:0")
    [isolated_worker] = gated.add_workers(1, address="192.0.2.2:0", prefix=other_host.prefix)
    gated.submit()
    [event] = gated.wait_for_events("worker_isolated")
    assert gated.run_to_success()["maps"]["reruns"] == 0
    assert cluster.get_worker_status(isolated_worker)["worker_id"] in event["message"]


@pytest.mark.parametrize("heals_before_success", [False, True])
def test_link_between_hosts_drops_all_packets(cluster, other_host, heals_before_success):
    gated = GatedJob(cluster)
    gated.add_workers(2, address="192.0.2.1:0")
    victims = gated.add_workers(2, address="192.0.2.2:0", prefix=other_host.prefix)
    gated.run_to_gate()
    lost_run_count = gated.count_runs(victims)

    def heal_network():
        other_host.run_command("ip", "link", "set", "eth0", "up")

    other_host.run_command("ip", "link", "set", "eth0", "down")
    wait_until(lambda: len(gated.list_events("worker_suspected")) >= 2, "the cut is detected")
    if heals_before_success:
        heal_network()
        cluster.wait_for_workers()
        gated.run_to_success()
    else:
        status = gated.run_to_success()
        assert gated.count_starts("map") == status["maps"]["total"] + lost_run_count
        check_return_changes_nothing(gated, heal_network)


def test_submit_keeps_waiting_after_a_bit_flip_in_a_reply(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(1)
    proxy = cluster.create_proxy(cluster.coordinator_addresses[0])
    client = cluster.start_process("submit", "--coordinator", proxy.address,
                                   *gated.job.get_options())
    # At most one of the offsets is in a TLS record header, where a flip is another kind of error.
    for flip_count, offset_bytes in enumerate((1000, 1020), 1):
        proxy.flip_bit(offset_bytes)
        proxy.reset_connections()
        wait_until(lambda: proxy.flipped_bit_count == flip_count or not client.is_running(),
                   "a reply is damaged")
    gated.gate.open()
    assert client.wait_for_exit() == 0
    assert proxy.flipped_bit_count == 2
    check_output(gated.job)


# Workers that reach the coordinator, but do not reach their peers or cannot be reached by them.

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
