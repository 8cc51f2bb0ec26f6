"""Connections that are silently cut, in one or both directions, or reset."""

import pytest

from support.checker import check_output, get_output_versions, list_leftovers
from support.gated_job import GatedJob
from support.hosts import start_two_hosts
from support.process import wait_until
from support.proxy import TO_CLIENT, TO_SERVER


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
