"""A cluster of real coordinator and worker processes, and its client commands."""

import contextlib
import json
import os
import re
import secrets
import shutil
import subprocess
from pathlib import Path

from support import NO_METADATA_ENVIRONMENT
from support.process import TIMEOUT_SECONDS, Process, is_listening, reserve_address, wait_until
from support.proxy import Proxy

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("RANGESORT_BINARY", REPOSITORY / "build/rangesort")).resolve()
os.environ["RANGESORT_BINARY"] = str(BINARY)  # For the Python package.
CRASH_PATTERN = re.compile(r"check failed|Sanitizer|runtime error:|terminate called", re.IGNORECASE)


class Gate:
    """Blocks the threads that reach a fault point, until open() is called."""

    def __init__(self, path):
        self.path = path
        self.close()

    def make_rule(self, point, first_occurrence=1):
        return f"{point}=block:{self.path}@{first_occurrence}+"

    def open(self):
        self.path.unlink(missing_ok=True)

    def close(self):
        self.path.touch()


class Coordinator(Process):
    address: str


class Worker(Process):
    address: str
    scratch_directory: Path
    fetch_proxy = None
    coordinator_proxy = None

    def list_scratch_files(self):
        return sorted(Path(directory, name) for directory, _, names
                      in os.walk(self.scratch_directory) for name in names)

    def list_run_files(self):
        return [path for path in self.list_scratch_files() if path.suffix in (".run", ".tmp")]

    def wipe_scratch(self):
        for path in self.scratch_directory.iterdir():
            shutil.rmtree(path)

    def destroy(self):
        """Kills the worker and deletes its scratch data."""
        self.kill()
        self.wipe_scratch()


class Cluster(contextlib.ExitStack):
    """Owns processes, ports and proxies, and releases them all on exit.

    Workers and clients know `coordinator_addresses`: that of the first coordinator, and one more
    for each earlier call of reserve_standby_address(). Every command runs through `prefix`, unless
    it has its own.
    """

    def __init__(self, directory, storage):
        super().__init__()
        self.directory = directory
        self.storage = storage
        self.state_url = storage.get_url("state")
        self.prefix = ()
        self.processes = []
        self.coordinators = []
        self.workers = []
        (directory / "logs").mkdir(parents=True)
        self.secret_path = directory / "secret"
        self.secret_path.touch(mode=0o600)
        self.secret_path.write_text(secrets.token_hex(16))
        self.environment = {
            **{name: value for name, value in os.environ.items()
               if not name.upper().startswith(("AWS_", "RANGESORT_", "XDG_", "HTTP_PROXY",
                                               "HTTPS_PROXY"))},
            **NO_METADATA_ENVIRONMENT, **storage.environment,
            "HOME": str(directory), "TMPDIR": str(directory), "RANGESORT_BINARY": str(BINARY),
            "RANGESORT_SECRET_FILE": str(self.secret_path)}
        self.coordinator_addresses = [self.reserve_address()]

    def shorten_retry_period(self):
        """Later processes report a lasting storage error after 2 s instead of 30 s."""
        self.environment["RANGESORT_STORAGE_RETRY_PERIOD"] = "2s"

    def reserve_address(self):
        return self.enter_context(reserve_address())

    def reserve_standby_address(self):
        self.coordinator_addresses.append(self.reserve_address())

    def get_coordinator_option(self):
        return ["--coordinator", ",".join(self.coordinator_addresses)]

    def create_gate(self):
        return Gate(self.directory / f"gate-{secrets.token_hex(4)}")

    def create_proxy(self, target_address):
        return self.enter_context(Proxy(target_address))

    def start_process(self, *arguments, faults="", prefix=(), process_type=Process):
        """Starts `rangesort ARGUMENTS` in the background, through the command `prefix` if given."""
        log_path = self.directory / "logs" / f"{len(self.processes):02}-{arguments[0]}.log"
        process = process_type([*(prefix or self.prefix), BINARY, *arguments], log_path,
                               self.environment)
        self.processes.append(process)
        self.callback(process.kill)
        return process.start(faults)

    def start_coordinator(self, *options, faults="", prefix=()):
        """Starts a coordinator at the next unused entry of `coordinator_addresses`."""
        address = self.coordinator_addresses[len(self.coordinators)]
        coordinator = self.start_process(
            "coordinator", "--state", self.state_url, "--listen", address, *options,
            faults=faults, prefix=prefix, process_type=Coordinator)
        coordinator.address = address
        self.coordinators.append(coordinator)
        wait_until(lambda: is_listening(address) or not coordinator.is_running(),
                   f"coordinator listens on address={address}")
        return coordinator

    def start_worker(self, *options, memory=None, threads=1, faults="", prefix=(), proxied=False,
                     scratch_directory=None, address=None):
        """Starts a worker with its own scratch directory.

        If `proxied`, peers reach it through `fetch_proxy`, and it reaches the first coordinator
        through `coordinator_proxy`.
        """
        address = address or self.reserve_address()
        scratch_directory = scratch_directory or self.directory / f"scratch-{len(self.workers)}"
        scratch_directory.mkdir(exist_ok=True)
        network_options = self.get_coordinator_option()
        if proxied:
            fetch_proxy = self.create_proxy(address)
            coordinator_proxy = self.create_proxy(self.coordinator_addresses[0])
            network_options = ["--coordinator", coordinator_proxy.address,
                               "--advertise", fetch_proxy.address]
        worker = self.start_process(
            "worker", *network_options, "--listen", address, "--scratch", scratch_directory,
            "--memory", memory or self.storage.worker_memory, "--threads", threads, *options,
            faults=faults, prefix=prefix, process_type=Worker)
        worker.address = address
        worker.scratch_directory = scratch_directory
        if proxied:
            worker.fetch_proxy, worker.coordinator_proxy = fetch_proxy, coordinator_proxy
        self.workers.append(worker)
        return worker

    def start(self, worker_count, *options, **worker_options):
        """Starts a coordinator unless there is one, adds workers, and waits for all to join."""
        if not self.coordinators:
            self.start_coordinator()
        workers = [self.start_worker(*options, **worker_options) for _ in range(worker_count)]
        self.wait_for_workers()
        return workers

    def run_command(self, *arguments, expected_status=0, environment=None,
                    timeout_seconds=TIMEOUT_SECONDS):
        """Runs `rangesort ARGUMENTS`. Returns a CompletedProcess with bytes in `stdout` and text
        in `stderr`. Any exit status is accepted if `expected_status` is None."""
        result = subprocess.run(
            [*self.prefix, BINARY, *map(str, arguments)], stdin=subprocess.DEVNULL,
            capture_output=True, env={**self.environment, **(environment or {})},
            timeout=timeout_seconds)
        result.stderr = result.stderr.decode(errors="replace")
        assert expected_status in (None, result.returncode), (
            f"arguments={arguments}: exit status {result.returncode}, expected {expected_status}\n"
            f"{result.stdout[:4000]}\n{result.stderr[-4000:]}")
        return result

    def run_client(self, command, *arguments, **options):
        """Runs a client command against this cluster and returns its JSON object."""
        result = self.run_command(command, *self.get_coordinator_option(), "--json", *arguments,
                                  **options)
        return json.loads(result.stdout)

    def run_job(self, job, **options):
        """Submits `job` and returns its final status."""
        return self.run_client("submit", *job.get_options(), **options)

    def submit_job(self, job):
        """Submits `job` with --detach and returns its id."""
        return self.run_client("submit", "--detach", *job.get_options())["job_id"]

    def wait_for_job(self, job_id, **options):
        return self.run_client("wait", job_id, **options)

    def get_status(self, job_id):
        return self.run_client("status", job_id)

    def wait_for_status(self, job_id, predicate):
        """Returns the first status that satisfies `predicate`. Fails if the job ends before."""
        def get_matching_status():
            status = self.get_status(job_id)
            if predicate(status):
                return status
            assert status["state"] in ("queued", "running"), f"job ended: {status}"
            return None
        return wait_until(get_matching_status, f"status of job_id={job_id} matches")

    def sync_state_log(self):
        """Returns once the log holds all that earlier replies showed: a leader writes its log
        before it answers a new connection."""
        self.list_workers()

    def wait_for_recorded_mounts(self):
        """A new leader may answer its first connection before it has logged its mounts."""
        for _ in range(2):
            self.sync_state_log()

    def list_events(self, job_id, event_type=None):
        return [event for event in self.run_client("events", job_id)["events"]
                if event_type in (None, event["type"])]

    def wait_for_events(self, job_id, event_type):
        return wait_until(lambda: self.list_events(job_id, event_type),
                          f"job_id={job_id} has an event of type={event_type}")

    def list_workers(self):
        return self.run_client("workers")["workers"]

    def get_worker_status(self, worker):
        """Returns the coordinator's entry for the worker's last process, or None."""
        return next((entry for entry in self.list_workers() if entry["process_id"] == worker.pid),
                    None)

    def wait_for_workers(self):
        """Waits until the coordinator lists every running worker as alive."""
        def have_all_joined():
            alive_pids = {entry["process_id"] for entry in self.list_workers()
                          if entry["state"] == "alive"}
            return all(worker.pid in alive_pids for worker in self.workers if worker.is_running())
        wait_until(have_all_joined, "all workers join")

    def count_faults(self, point, action=""):
        return sum(process.count_faults(point, action) for process in self.processes)

    def read_logs(self):
        return "".join(process.read_log() for process in self.processes)

    def check_no_crash(self):
        """Fails if a process crashed, or reported a failed assertion or a sanitizer finding."""
        for process in self.processes:
            log = process.read_log()
            match = CRASH_PATTERN.search(log)
            assert not match, f"{process.log_path}: {log[max(match.start() - 300, 0):][:4000]}"
            assert process.list_crash_signals() == [], process.log_path
