"""Runs clients and a reader against a running cluster, records their history, and checks it.

Needs only the standard library and the rangesort and zstd binaries. RANGESORT_SECRET_FILE and the
AWS_ variables come from the environment. All files are written below a new directory in --storage.
"""

import argparse
import contextlib
import hashlib
import json
import os
import random
import secrets
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from chaos.checker import report_history
from chaos.datasets import DISTRIBUTIONS, Dataset, encode_files
from chaos.history import History
from chaos.reader import list_manifest_paths, observe_output
from chaos.record_formats import RECORD_FORMATS
from chaos.scenarios import SCENARIOS, Job
from chaos.storage_client import STORAGE_ERRORS, create_storage_client

OUTCOME_UNKNOWN = 3
DATASET_COUNT = 2


class HangError(Exception):
    pass


class Load:
    def __init__(self, binary, coordinators, storage_url, environment, history, seed):
        self.storage = create_storage_client(storage_url, environment)
        self._binary = binary
        self._coordinators = coordinators
        self._environment = environment
        self._history = history
        self._seed = seed
        self._datasets = []
        self._observations = {}  # The last recorded read of each output.
        self._is_finished = threading.Event()
        self._deadline = None

    def write_datasets(self, record_format, max_record_count):
        generator = random.Random(f"{self._seed}-datasets")
        for distribution in generator.sample(list(DISTRIBUTIONS), DATASET_COUNT):
            record_count = generator.randint(max_record_count // 3, max_record_count)
            dataset = Dataset(record_format, distribution, record_count, generator)
            is_compressed = len(self._datasets) % 2 == 1
            for name, content in encode_files(record_format, dataset.files, is_compressed):
                self.storage.write_file(f"inputs/{dataset.name}/{name}", content)
            for part, digests in dataset.digests_by_part.items():
                self._history.record_event("dataset", name=f"{dataset.name}/{part}",
                                           digests=digests)
            self._datasets.append(dataset)

    def run_clients(self, client_count, duration_seconds, timeout_seconds, interval_seconds=0):
        """Starts scenarios for `duration_seconds`; all must end `timeout_seconds` after that."""
        end_time = time.monotonic() + duration_seconds
        self._deadline = end_time + timeout_seconds
        with self._record_hang(), ThreadPoolExecutor(client_count + 2) as executor:
            pollers = [executor.submit(self._poll_outputs), executor.submit(self._poll_jobs)]
            try:
                list(executor.map(lambda index: self._run_client(index, end_time, interval_seconds),
                                  range(client_count)))
                self._settle_jobs()
            finally:
                self._is_finished.set()
            for poller in pollers:
                poller.result()

    def read_all_outputs(self):
        with self._record_hang():
            for output in self._observations:
                self.retry_storage(self._read_output, output)

    def list_leftovers(self):
        """Returns the files beside and in the outputs that no manifest read so far lists."""
        listed_paths = {f"{output}/{path}" for output, observation in self._observations.items()
                        if observation.get("manifest")
                        for path in list_manifest_paths(observation["manifest"])}
        return sorted({f"outputs/{path}" for path in self.storage.list_files("outputs")}
                      - listed_paths)

    def submit_job(self, job, *options):
        url = self.storage.url
        input_options = [word for path in job.input_paths for word in ("--input", f"{url}/{path}")]
        return self.run_job_command(
            job, "submit", *input_options, "--output", f"{url}/{job.output}",
            "--key", job.key, "--stable", "--ranges", str(job.range_count),
            "--compression", job.compression, *options)

    def record_input_states(self, job, changing_input, failure_count):
        recorded_names = []
        if manifest := self._observations[job.output].get("manifest"):
            input_list = self.retry_storage(self.storage.read_file,
                                            f"{job.output}/{manifest['input_list']}")
            recorded_names = [os.path.basename(file["url"])
                              for file in json.loads(input_list)["files"]]
        self._history.record_event("input_states", output=job.output, recorded_names=recorded_names,
                                   states=changing_input.describe_states(recorded_names),
                                   failure_count=failure_count)

    def wait_for_job(self, job, status):
        if "job_id" in status:
            self.run_job_command(job, "wait", status["job_id"])

    def run_job_command(self, job, command, *arguments):
        """Returns the command's reply, after reading the job's output."""
        self._observations.setdefault(job.output, {})
        reply = self._retry_command(command, *arguments, output=job.output, key=job.key,
                                    dataset=job.dataset_name, scenario=job.scenario)
        self.retry_storage(self._read_output, job.output)
        return reply

    def read_with_command(self, outputs, **fields):
        """Runs `rangesort read`, and repeats it only while the storage is unavailable."""
        while True:
            start = time.monotonic()
            result = subprocess.run(
                [self._binary, "read", *(f"{self.storage.url}/{output}" for output in outputs)],
                stdin=subprocess.DEVNULL, capture_output=True, env=self._environment)
            if result.returncode != OUTCOME_UNKNOWN:
                break
            self._check_deadline(f"command=read stderr={result.stderr}")
            time.sleep(1)
        self._history.record_event(
            "read_command", start, outputs=outputs, **fields, exit_status=result.returncode,
            digest=hashlib.sha256(result.stdout).hexdigest(),
            stderr=result.stderr[-2000:].decode(errors="replace"))

    def retry_storage(self, operation, *arguments):
        while True:
            try:
                return operation(*arguments)
            except STORAGE_ERRORS as error:
                self._check_deadline(f"storage error={error}")
                time.sleep(0.2)

    def _run_client(self, client_index, end_time, interval_seconds):
        generator = random.Random(f"{self._seed}-client-{client_index}")
        job_count = 0
        while time.monotonic() < end_time:
            scenario = generator.choice(SCENARIOS)
            dataset = generator.choice(self._datasets)
            job = Job(f"{client_index}-{job_count}", scenario.__name__, dataset,
                      generator.choice(list(dataset.record_format.keys)),
                      generator.choice((1, 3, 5, 8, 16)),
                      "zstd" if (client_index + job_count) % 3 == 0 else "none")
            job_count += 1
            self.retry_storage(self.storage.write_file, job.last_file_path, job.dataset.last_file)
            scenario(self, job, generator)
            if self._observations[job.output].get("manifest"):
                self.read_with_command([job.output])
            time.sleep(interval_seconds)

    def _settle_jobs(self):
        """Waits for the jobs that a restored state resumed, and releases the stopped ones."""
        while jobs := [job for job in self._retry_command("status")["jobs"]
                       if not job["cleaned_up"]]:
            for job in jobs:
                if job["state"] in ("failed", "prepared"):
                    self._retry_command("cancel", job["job_id"])
            time.sleep(0.1)

    def _poll_jobs(self):
        # A listing grows with the job count. The interval bounds the growth of the history.
        while not self._is_finished.wait(max(0.1, len(self._observations) / 300)):
            self._run_command("status")

    def _poll_outputs(self):
        """Reads every unpublished output in each pass, and sometimes a published one."""
        generator = random.Random(f"{self._seed}-reader")
        while not self._is_finished.wait(0.01 if self.storage.has_atomic_directories else 0.1):
            observations = list(self._observations.items())
            for output, observation in observations:
                if not observation.get("manifest") or generator.random() < 0.02 / len(observations):
                    with contextlib.suppress(*STORAGE_ERRORS):
                        self._read_output(output, record_unchanged=False)

    def _read_output(self, output, record_unchanged=True):
        start = time.monotonic()
        observation = observe_output(self.storage, output)
        if record_unchanged or observation != self._observations[output]:
            self._observations[output] = observation
            self._history.record_event("read", start, **observation)

    def _retry_command(self, command, *arguments, **fields):
        while True:
            self._check_deadline(f"command={command} arguments={arguments}")
            event = self._run_command(command, *arguments, **fields)
            if event["exit_status"] != OUTCOME_UNKNOWN:
                return event["reply"]

    def _run_command(self, command, *arguments, **fields):
        start = time.monotonic()
        # A random order also sends requests to a leader that has been replaced.
        coordinators = ",".join(random.sample(self._coordinators, len(self._coordinators)))
        try:
            result = subprocess.run(
                [self._binary, command, "--coordinator", coordinators, "--json", *arguments],
                stdin=subprocess.DEVNULL, capture_output=True, text=True, env=self._environment,
                timeout=self._deadline - start)
        except subprocess.TimeoutExpired as error:
            raise HangError(f"{error} stderr={error.stderr}") from error
        reply = json.loads(result.stdout or "{}")
        if "jobs" in reply:
            fields["listed_job_count"] = len(reply["jobs"])
            reply["jobs"] = [job for job in reply["jobs"]
                             if job["output"].startswith(f"{self.storage.url}/")]
        return self._history.record_event(
            "command", start, command=command, arguments=arguments, exit_status=result.returncode,
            reply=reply, stderr=result.stderr[-2000:], **fields)

    def _check_deadline(self, description):
        if time.monotonic() > self._deadline:
            raise HangError(description)

    @contextlib.contextmanager
    def _record_hang(self):
        try:
            yield
        except HangError as error:
            self._history.record_event("hang", message=str(error))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/rangesort")
    parser.add_argument("--coordinator", required=True, help="comma-separated HOST:PORT list")
    parser.add_argument("--storage", required=True, help="shared directory or s3://bucket/prefix")
    parser.add_argument("--duration", type=float, default=60, help="seconds in which jobs start")
    parser.add_argument("--timeout", type=float, default=180,
                        help="seconds after --duration at which an unfinished job is a hang")
    parser.add_argument("--interval", type=float, default=0, help="seconds between a client's jobs")
    parser.add_argument("--clients", type=int, default=3)
    parser.add_argument("--records", type=int, default=500_000,
                        help="maximum count of records in a job; all outputs are kept")
    parser.add_argument("--format", choices=RECORD_FORMATS, default="fixed")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--history", default="history.jsonl", help="file to write")
    options = parser.parse_args()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    with open(options.history, "w") as file:
        load = Load(options.binary, options.coordinator.split(","),
                    f"{options.storage.rstrip('/')}/chaos-{secrets.token_hex(4)}", os.environ,
                    History(file), options.seed)
        load.write_datasets(RECORD_FORMATS[options.format], options.records)
        print(f"load started in url={load.storage.url}", flush=True)
        load.run_clients(options.clients, options.duration, options.timeout, options.interval)
        load.read_all_outputs()
    return report_history(options.history)


if __name__ == "__main__":
    sys.exit(main())
