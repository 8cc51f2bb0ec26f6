"""What a client does with one output. Each scenario takes a Load, a Job and a random generator."""

import dataclasses
import random
import time
from concurrent.futures import ThreadPoolExecutor

from chaos.changing_input import ChangingInput
from chaos.datasets import Dataset


@dataclasses.dataclass
class Job:
    name: str
    scenario: str
    dataset: Dataset
    key: str
    range_count: int
    compression: str
    part: str = "all"  # Of the dataset.

    @property
    def output(self):
        return f"outputs/{self.name}" + ("-late" if self.part == "last" else "")

    @property
    def dataset_name(self):
        return f"{self.dataset.name}/{self.part}"

    @property
    def last_file_path(self):
        return f"last_files/{self.name}{self.dataset.record_format.extension}"

    @property
    def changing_directory(self):
        return f"changing_inputs/{self.name}"

    @property
    def input_paths(self):
        if self.scenario == change_files.__name__:
            return [self.changing_directory]
        if self.part == "last":
            return [self.last_file_path]
        return [f"inputs/{self.dataset.name}", self.last_file_path]


def submit_and_wait(load, job, generator):
    load.submit_job(job)


def detach_and_wait(load, job, generator):
    load.wait_for_job(job, load.submit_job(job, "--detach"))
    load.submit_job(job)


def submit_concurrently(load, jobs):
    with ThreadPoolExecutor(len(jobs)) as executor:
        list(executor.map(load.submit_job, jobs))


def submit_duplicates(load, job, generator):
    submit_concurrently(load, [job] * 3)
    load.submit_job(job)


def submit_conflicting_jobs(load, job, generator):
    jobs = [dataclasses.replace(job, key=key) for key in job.dataset.record_format.keys]
    submit_concurrently(load, jobs)
    submit_concurrently(load, jobs)


def cancel_job(load, job, generator):
    status = load.submit_job(job, "--detach")
    cancel_progress = generator.choice((0, generator.random(), 0.95))
    while status.get("state") in ("queued", "running") and status["progress"] < cancel_progress:
        time.sleep(0.05)
        status = load.run_job_command(job, "status", status["job_id"])
    if "job_id" in status:
        load.run_job_command(job, "cancel", status["job_id"])
    if generator.random() < 0.5:
        key = generator.choice(list(job.dataset.record_format.keys))
        load.submit_job(dataclasses.replace(job, key=key))


def delete_input(load, job, generator):
    status = load.submit_job(job, "--detach")
    load.retry_storage(load.storage.delete_file, job.last_file_path)
    load.wait_for_job(job, status)
    load.retry_storage(load.storage.write_file, job.last_file_path, job.dataset.last_file)
    load.submit_job(job)


def send_input_again(load, job, generator):
    status = load.submit_job(job, "--detach")
    time.sleep(generator.uniform(0, 1))
    load.retry_storage(load.storage.replace_file, job.last_file_path, job.dataset.last_file)
    load.wait_for_job(job, status)
    load.submit_job(job)


def sort_late_file(load, job, generator):
    first_job, late_job = (dataclasses.replace(job, part=part) for part in ("shared", "last"))
    load.submit_job(first_job, "--exclude", job.last_file_path)
    load.submit_job(late_job)
    load.read_with_command([first_job.output, late_job.output], key=job.key,
                           dataset=job.dataset_name)


def change_files(load, job, generator):
    changing_input = ChangingInput(load, job, random.Random(generator.random()))
    delays = [generator.uniform(0, 0.3) for _ in range(generator.randint(1, 10))]
    options = generator.choice(((), ("--max-bad-files", "10")))

    def apply_changes():
        for delay in delays:
            time.sleep(delay)
            changing_input.change_file()

    with ThreadPoolExecutor(1) as executor:
        changes = executor.submit(apply_changes)
        for _ in range(generator.randint(0, 2)):
            load.submit_job(job, "--prepare", *options)
        load.submit_job(job, "--priority", str(generator.randint(0, 1)), *options)
        changes.result()
    changing_input.repair_files()
    # A restored state may forget the submission, and the runbook then says to repeat it.
    failure_count = 0
    while load.submit_job(job, *options).get("state") in ("failed", "prepared"):
        failure_count += 1
    load.record_input_states(job, changing_input, failure_count)


SCENARIOS = (submit_and_wait, detach_and_wait, submit_duplicates, submit_conflicting_jobs,
             cancel_job, delete_input, send_input_again, sort_late_file, change_files, change_files)
