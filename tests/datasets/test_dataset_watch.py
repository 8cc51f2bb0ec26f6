"""`dataset sync --watch`."""

import json
import signal
from pathlib import Path

import pytest

from support.nights import DAYS, Nights, make_large_scans
from support.process import wait_until

FIRST, SECOND = DAYS[:2]
ROUND_END = "sync.round_ended"


class Watch:
    """A process that stops at the end of each round."""

    def __init__(self, nights, *options):
        self.process = nights.start_sync("--watch", "1ms", *options, faults=f"{ROUND_END}=stop")
        self.round_count = 0
        self.run_round()

    def run_round(self):
        if self.round_count > 0:
            self.process.resume()
        self.round_count += 1
        wait_until(lambda: self.process.count_faults(ROUND_END) == self.round_count,
                   f"round_count={self.round_count}")
        self.process.wait_for_pause()

    def run_until(self, condition):
        wait_until(lambda: self.run_round() or condition(), "a round has met the condition")

    def list_results(self):
        return [json.loads(line) for line in self.process.stdout_path.read_text().splitlines()]

    def stop(self, signal_number=signal.SIGTERM):
        """The process may end another round before it handles the signal."""
        self.process.send_signal(signal_number)
        wait_until(lambda: self.process.resume() or not self.process.is_running(), "it has exited")
        assert self.process.wait_for_exit() == 0


@pytest.mark.all_storages
@pytest.mark.parametrize("has_cluster", [True, False])
def test_watch_sorts_each_change_and_reports_it_once(cluster, has_cluster):
    if has_cluster:
        cluster.start(1)
    nights = Nights(cluster)
    cluster.storage.write_file(nights.get_file_path(".keep"), b"")
    watch = Watch(nights, "--changed-files", "replace", "--json")
    assert watch.list_results()[0]["error"]
    for path in (f"{FIRST}/a.dat", f"{FIRST}/b.dat", f"{FIRST}/a.dat", f"{SECOND}/a.dat"):
        nights.add_files(path)
        watch.run_round()
        nights.check_complete()
    nights.deliver_file(f"{SECOND}/cut.dat", cut_bytes=1)
    watch.run_round()
    version, log = nights.get_version(), watch.process.read_log()
    assert "cut.dat" in log
    for _ in range(3):
        watch.run_round()
    assert nights.get_version() == version
    assert all(ROUND_END in line for line in watch.process.read_log()[len(log):].splitlines())
    assert [result.get("version") for result in watch.list_results()][5:] == [version]
    watch.stop(signal.SIGINT if has_cluster else signal.SIGTERM)


def test_watch_outlasts_the_coordinator_and_the_root(nights):
    nights.add_files(f"{FIRST}/a.dat")
    watch = Watch(nights, "--connect-timeout", "200ms", "--json")
    nights.cluster.coordinators[0].kill()
    nights.add_files(f"{FIRST}/b.dat")
    watch.run_round()
    assert watch.list_results()[-1]["error"]["retryable"]

    nights.cluster.coordinators[0].restart()
    root = Path(nights.url)
    moved_root = root.rename(root.with_name("unmounted"))
    watch.run_round()
    assert "no longer has the log" in watch.list_results()[-1]["error"]["message"]
    assert not root.exists()

    moved_root.rename(root)
    watch.run_until(lambda: watch.list_results()[-1]["error"] is None)
    nights.check_complete()
    watch.stop()


def test_refused_partition_is_retried_less_and_less_often(nights):
    nights.add_files(f"{FIRST}/a.dat", f"{SECOND}/a.dat")
    nights.deliver_file(f"{SECOND}/a.dat.bak")
    process = nights.start_sync("--watch", "1ms", faults=f"{ROUND_END}=sleep:0")
    wait_until(lambda: process.count_faults(ROUND_END) >= 100, "round_count=100")
    history = json.loads(nights.run_command("history", "--json").stdout)["history"]
    # Without delays, each round has an attempt. With them, 20 attempts take 14 minutes.
    assert 1 < [item["change"] for item in history].count("abort") < 20
    nights.delete_file(f"{SECOND}/a.dat.bak")
    wait_until(lambda: all(partition["state"] == "complete"
                           for partition in nights.get_status()["partitions"]), "it is sorted")
    assert process.terminate() == 0
    nights.check_complete()


def test_failed_job_is_repeated_as_soon_as_its_input_changes(nights):
    records = nights.deliver_file(f"{FIRST}/a.dat.gz", make_large_scans(), cut_bytes=9)
    watch = Watch(nights, "--json")
    attempt_counts = []
    # An attempt is followed by 5 rounds without one only once the delays have grown.
    watch.run_until(lambda: attempt_counts.append(watch.process.read_log().count("writing output"))
                    or any(result["error"] for result in watch.list_results())
                    and len(attempt_counts) > 5 and attempt_counts[-6] == attempt_counts[-1])
    nights.expected_files["a"] = nights.deliver_file(f"{FIRST}/a.dat.gz", records)
    watch.run_round()
    nights.check_complete()
    watch.stop()


def test_watch_leaves_a_transaction_whose_job_is_about_to_be_submitted(nights):
    nights.sort_new_files(f"{FIRST}/a.dat")
    watch = Watch(nights, "--changed-files", "replace")
    nights.add_files(f"{FIRST}/b.dat")
    command = nights.start_sync(faults="dataset.after_begin=stop@1")
    command.wait_for_pause()
    version = nights.get_version()
    watch.run_round()
    assert nights.get_version() == version
    command.resume()
    assert command.wait_for_exit() == 0
    nights.check_complete()
    watch.stop()


def test_signal_during_a_job_leaves_the_job_to_the_cluster(cluster):
    gate = cluster.create_gate()
    cluster.start(1, faults=gate.make_rule("map.done"))
    nights = Nights(cluster)
    nights.add_files(f"{FIRST}/a.dat")
    process = nights.start_sync("--watch", "1h")
    cluster.workers[0].wait_for_fault("map.done")
    assert process.terminate() == 0
    gate.open()
    cluster.wait_for_job(nights.list_jobs()[0]["job_id"])
    nights.check_complete()


@pytest.mark.parametrize("options", [["0s"], ["1s", "--dry-run"], ["1s", "--rebuild", FIRST],
                                     ["1s", "--record-size", "1"]])
def test_invalid_options_end_the_watch(cluster, options):
    nights = Nights(cluster)
    nights.add_files(f"{FIRST}/a.dat")
    nights.run_sync("--watch", *options, expected_status=2)
