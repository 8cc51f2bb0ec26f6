"""Starts a cluster whose every link has a proxy, and injects random, overlapping faults."""

import contextlib
import os
import re
import shutil
import signal
import time

from chaos.storage_client import create_storage_client
from support.cluster import CRASH_PATTERN, Worker
from support.process import USES_SANITIZER
from support.proxy import TO_CLIENT, TO_SERVER

WORKER_POINTS = ("sample.start", "map.done", "scratch.write", "query.start", "fetch.serve",
                 "output.write", "output.rename", "reduce.done")
COORDINATOR_POINTS = (
    *(f"coordinator.{side}_log.{record}" for side in ("before", "after")
      for record in ("job", "partitioning", "ranges", "acceptance", "commit", "success")),
    "coordinator.after_inspection", "publish.start", "publish.manifest", "publish.rename",
    "publish.done", "cleanup.delete")
# On S3, each of two threads needs buffers for a multipart upload.
WORKER_MEMORY_BYTES = {"posix": 16 << 20, "s3": 192 << 20}
LOG_WRITE_POINTS = ("coordinator.lease", "coordinator.before_append")
# Below and above the timeouts for suspicion (2 s), takeover (3 s) and reconnection (4 s).
OUTAGE_SECONDS = (0.05, 0.3, 1, 2.5, 4, 6)
RESTART_DELAY_SECONDS = (0, 0, 0.2, 1, 4)


class FaultInjector:
    def __init__(self, cluster, history, generator):
        self._cluster = cluster
        self._history = history
        self._generator = generator
        self._storage = create_storage_client(cluster.storage.get_url("states"),
                                              cluster.environment)
        self._state_version = 0
        self._state_backup_time = None
        self._proxies = {}
        self._log_gates = []  # One for each coordinator.
        self._outage_ends = {}  # By process, proxy or gate.
        self._is_injecting = True
        self._budget_bytes = WORKER_MEMORY_BYTES[cluster.storage.name]

    def start_cluster(self, worker_count=None):
        """Returns the coordinator addresses for clients."""
        cluster = self._cluster
        cluster.state_url = f"{self._storage.url}/0"
        for _ in range(self._generator.randint(0, 2)):
            cluster.reserve_standby_address()
        for index in range(len(cluster.coordinator_addresses)):
            self._proxy_storage(f"coordinator-{index}")
            self._log_gates.append(cluster.create_gate())
            self._log_gates[index].open()
            cluster.start_coordinator(*["--standby"][:index],
                                      faults=self._draw_coordinator_rules(index))
        for index in range(worker_count or self._generator.randint(2, 5)):
            self._start_worker(f"worker-{index}")
        return self._proxy_coordinators("clients")

    def list_faults(self):
        return [self.kill_worker, self.terminate_worker, self.wipe_scratch, self.roll_back_scratch,
                self.pause_worker, self.kill_leader, self.pause_leader, self.kill_all_processes,
                self.cut_link, self.isolate_node, self.reset_connections, self.flip_bit_in_transit,
                self.corrupt_run, self.truncate_run, self.delete_run, self.delete_staged_range,
                self.back_up_state, self.block_state_log, self.restart_standby]

    def inject_faults(self, duration_seconds, is_load_finished=lambda: False):
        """Injects a random subset of the fault kinds, then ends every outage."""
        faults = self._generator.sample(self.list_faults(), self._generator.randint(4, 9))
        if self.delete_staged_range in faults or self.corrupt_run in faults:
            faults.append(self.replace_staged_range)
        end_time = time.monotonic() + duration_seconds
        next_fault_time = time.monotonic() + 0.5
        while (now := time.monotonic()) < end_time and not is_load_finished():
            self.supervise_cluster()
            if now >= next_fault_time:
                fault = self._generator.choice(faults)
                # A worker or a coordinator may delete the chosen file at any time.
                with contextlib.suppress(FileNotFoundError):
                    if target := fault():
                        self._history.record_event("fault", kind=fault.__name__, target=str(target))
                        next_fault_time = now + self._generator.uniform(0.05, 1.2)
                next_fault_time = max(next_fault_time, now + 0.1)
            time.sleep(0.02)
        self._is_injecting = False
        self._outage_ends = dict.fromkeys(self._outage_ends, 0)
        self.supervise_cluster()

    def supervise_cluster(self):
        """Records exits and pauses at fault points, and ends the outages that are due."""
        for process in self._cluster.processes:
            if process in self._outage_ends:
                continue
            if not process.is_running():
                self._record_fault_point(process, "kill", RESTART_DELAY_SECONDS)
            elif process.is_paused():
                self._record_fault_point(process, "stop", OUTAGE_SECONDS)
        for target, end_time in list(self._outage_ends.items()):
            if time.monotonic() >= end_time:
                del self._outage_ends[target]
                self._end_outage(target)

    def supervise_until_done(self, future):
        while not future.done():
            self.supervise_cluster()
            time.sleep(0.05)
        future.result()

    def has_restored_state(self):
        return self._state_version > 0

    def record_process_health(self):
        for process in self._cluster.processes:
            self._record_memory(process)
            if CRASH_PATTERN.search(process.read_log()):
                self._history.record_event("crash", message=f"see {process.log_path}")

    # Each fault returns its target, or None if it found none.

    def kill_worker(self):
        return self._kill_process(self._choose_available(self._cluster.workers))

    def terminate_worker(self):
        if worker := self._choose_available(self._cluster.workers):
            worker.send_signal(signal.SIGTERM)
            time.sleep(self._generator.choice((0.002, 0.2)))
        return self._kill_process(worker)

    def wipe_scratch(self):
        worker = self._choose_available(self._cluster.workers)
        if name := self._kill_process(worker):
            worker.wipe_scratch()
        return name

    def roll_back_scratch(self):
        """Swaps a worker's scratch for its content at the worker's previous rollback."""
        worker = self._choose_available(self._cluster.workers[:1])
        if name := self._kill_process(worker):
            scratch = worker.scratch_directory
            backup, current = scratch.with_suffix(".backup"), scratch.with_suffix(".current")
            if not backup.exists():
                shutil.copytree(scratch, backup, ignore=shutil.ignore_patterns("*.run"))
            scratch.rename(current)
            backup.rename(scratch)
            current.rename(backup)
        return name

    def pause_worker(self):
        return self._pause_process(self._choose_available(self._cluster.workers))

    def kill_leader(self):
        return self._kill_process(self._find_leader())

    def pause_leader(self):
        return self._pause_process(self._find_leader())

    def restart_standby(self):
        """The first coordinator has no --standby, so its start replaces a live leader."""
        coordinator = self._choose_available(self._cluster.coordinators)
        return coordinator is not self._find_leader() and self._kill_process(coordinator, [0])

    def block_state_log(self):
        if leader := self._find_leader():
            gate = self._log_gates[self._cluster.coordinators.index(leader)]
            gate.close()
            self._start_outage(gate, (1, 4, 8))
        return leader and leader.log_path.stem

    def kill_all_processes(self):
        return self._find_leader() and [self._kill_process(process, (0, 0.2, 0.5))
                                        for process in self._cluster.processes]

    def cut_link(self):
        link = self._generator.choice(list(self._proxies))
        self._proxies[link].cut(self._generator.choice(
            [(TO_SERVER,), (TO_CLIENT,), (TO_SERVER, TO_CLIENT)]))
        self._start_outage(self._proxies[link], OUTAGE_SECONDS)
        return link

    def isolate_node(self):
        node = self._generator.choice(self._generator.choice(list(self._proxies)))
        duration_seconds = self._generator.choice(OUTAGE_SECONDS)
        for link, proxy in self._proxies.items():
            if node in link:
                proxy.cut()
                self._start_outage(proxy, [duration_seconds])
        return node

    def reset_connections(self):
        links = self._generator.sample(list(self._proxies), len(self._proxies) // 2)
        for link in links:
            self._proxies[link].reset_connections()
        return links

    def flip_bit_in_transit(self):
        # The test store speaks plain HTTP, which has no integrity check for ranged reads.
        link = self._generator.choice([link for link in self._proxies if "storage" not in link])
        self._proxies[link].flip_bit(self._generator.randrange(4000))
        self._proxies[link].reset_connections()
        return link

    def corrupt_run(self):
        if path := self._choose_run():
            with open(path, "r+b") as file:
                file.seek(int(self._generator.random() * path.stat().st_size))
                file.write(self._generator.randbytes(4))
        return path

    def truncate_run(self):
        if path := self._choose_run():
            os.truncate(path, int(self._generator.random() * path.stat().st_size))
        return path

    def delete_run(self):
        if path := self._choose_run():
            path.unlink()
        return path

    def delete_staged_range(self):
        if path := self._choose_staged_range():
            self._cluster.storage.delete_file(path)
        return path

    def replace_staged_range(self):
        """Keeps the size. A write in place could reach a file that has just been published."""
        path = self._choose_staged_range()
        if not path or not path.endswith((".dat", ".csv", ".zst")):
            return None
        storage = self._cluster.storage
        storage.write_file("replacement", storage.read_file(path)[::-1])
        (storage.root / "replacement").rename(storage.root / path)
        return path

    def back_up_state(self):
        """Kills all coordinators and copies their state. Every second call restores that copy."""
        start = time.monotonic()
        names = [self._kill_process(process, [0]) for process in self._cluster.coordinators]
        version = self._state_version
        if self._state_backup_time is None:
            self._state_backup_time = start
            for path in self._storage.list_files(str(version)):
                if (content := self._storage.read_file(f"{version}/{path}")) is not None:
                    self._storage.write_file(f"{version + 1}/{path}", content)
            return names
        self._state_version += 1
        for coordinator in self._cluster.coordinators:
            url_index = coordinator.command.index("--state") + 1
            coordinator.command[url_index] = f"{self._storage.url}/{self._state_version}"
        self._history.record_event("fault", self._state_backup_time, kind="state_rollback",
                                   target=str(names))
        self._state_backup_time = None
        return None

    def _create_proxy(self, source, destination, address):
        self._proxies[source, destination] = self._cluster.create_proxy(address)
        return self._proxies[source, destination].address

    def _proxy_coordinators(self, source):
        return [self._create_proxy(source, f"coordinator-{index}", address)
                for index, address in enumerate(self._cluster.coordinator_addresses)]

    def _proxy_storage(self, source):
        """Gives the next process its own link to an S3 store."""
        if endpoint := self._cluster.storage.environment.get("AWS_ENDPOINT_URL"):
            address = self._create_proxy(source, "storage", endpoint.removeprefix("http://"))
            self._cluster.environment = {**self._cluster.environment,
                                         "AWS_ENDPOINT_URL": f"http://{address}"}

    def _start_worker(self, name, *options, prefix=()):
        cluster = self._cluster
        address = cluster.reserve_address()
        scratch_directory = cluster.directory / name
        scratch_directory.mkdir()
        self._proxy_storage(name)
        # Without a proxy, peers use the transport for workers on one host.
        is_proxied = self._generator.random() < 0.7
        worker = cluster.start_process(
            "worker", "--coordinator", ",".join(self._proxy_coordinators(name)),
            "--listen", address,
            "--advertise", self._create_proxy("peers", name, address) if is_proxied else address,
            "--scratch", scratch_directory, "--memory", self._budget_bytes,
            "--threads", self._generator.randint(1, 2), *options,
            faults=self._draw_worker_rules(), prefix=prefix, process_type=Worker)
        worker.scratch_directory = scratch_directory
        cluster.workers.append(worker)

    def _draw_crash_rule(self, points):
        """Reaches steps that are too brief for a fault at a random time."""
        generator = self._generator
        action = generator.choice(("kill", "stop"))
        return generator.choice(
            ("", f"{generator.choice(points)}={action}@{generator.randint(1, 4)}"))

    def _draw_worker_rules(self):
        """Also slows tasks, so that faults interrupt them."""
        return ",".join([self._draw_crash_rule(WORKER_POINTS),
                         *(f"{point}=sleep:{self._generator.choice((10, 60, 200))}"
                           for point in ("map.start", "reduce.window"))])

    def _draw_coordinator_rules(self, index):
        return ",".join([self._draw_crash_rule(COORDINATOR_POINTS),
                         *map(self._log_gates[index].make_rule, LOG_WRITE_POINTS)])

    def _choose_available(self, processes):
        available = [process for process in processes if process not in self._outage_ends]
        return self._generator.choice(available) if available else None

    def _choose_run(self):
        paths = [path for worker in self._cluster.workers for path in worker.list_run_files()]
        return self._generator.choice(paths) if paths else None

    def _choose_staged_range(self):
        """Finds files only on POSIX storage: on S3, a staged file may already be published."""
        paths = [path for path in self._cluster.storage.list_files("load/outputs")
                 if re.search(r"\.rangesort-\w+/part-", path)]
        return self._generator.choice(paths) if paths else None

    def _find_leader(self):
        def get_epoch(coordinator):
            return max(map(int, re.findall(r"became leader epoch=(\d+)", coordinator.read_log())),
                       default=0)
        return self._choose_available([max(self._cluster.coordinators, key=get_epoch)])

    def _kill_process(self, process, delays_seconds=RESTART_DELAY_SECONDS):
        if process:
            self._record_memory(process)
            process.kill()
            self._start_outage(process, delays_seconds)
        return process and process.log_path.stem

    def _pause_process(self, process):
        if process:
            process.send_signal(signal.SIGSTOP)
            self._start_outage(process, OUTAGE_SECONDS)
        return process and process.log_path.stem

    def _start_outage(self, target, durations_seconds):
        duration_seconds = self._generator.choice(durations_seconds) if self._is_injecting else 0
        self._outage_ends[target] = time.monotonic() + duration_seconds

    def _end_outage(self, target):
        if target in self._proxies.values():
            target.heal()
        elif target in self._log_gates:
            target.open()
        elif target.is_running():
            target.resume()
        else:
            if (exit_status := target.wait_for_exit()) not in (0, -signal.SIGKILL, -signal.SIGTERM):
                self._history.record_event(
                    "crash", message=f"{target.log_path}: exit_status={exit_status}")
            coordinators = self._cluster.coordinators
            rules = (self._draw_coordinator_rules(coordinators.index(target))
                     if target in coordinators else self._draw_worker_rules())
            target.start(rules if self._is_injecting else "")

    def _record_fault_point(self, process, action, durations_seconds):
        points = re.findall(rf"fault injected point=(\S+) action={action}", process.read_log())
        role = "worker" if process in self._cluster.workers else "coordinator"
        self._history.record_event("fault", kind=f"{action}_{role}_at_point",
                                   target=f"{process.log_path.stem} {points[-1:]}")
        self._start_outage(process, durations_seconds)

    def _record_memory(self, process):
        if process in self._cluster.workers and process.is_running() and not USES_SANITIZER:
            with contextlib.suppress(TypeError):  # An exiting process has no memory statistics.
                self._history.record_event("memory", peak_bytes=process.get_peak_rss_bytes(),
                                           budget_bytes=self._budget_bytes)
