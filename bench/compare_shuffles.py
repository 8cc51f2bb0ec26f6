#!/usr/bin/env python3
"""Times the pull and the push shuffle alternately, and prints one JSON object for each job.

Run it under `unshare --map-root-user --net`. With --hosts, each host is a network namespace with
two cores and a rate-limited link. With --s3, input and output cross those links too.
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import secrets
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

HUB_HOST = "10.77.0.1"
COORDINATOR = f"{HUB_HOST}:7400"
KEY = "parcel_id=0:20,scan_time=20:8:int-be"
KILL_FRACTION = 0.3


def run_command(command: str) -> str:
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True,
                          timeout=200).stdout


def start_process(stack: contextlib.ExitStack, command: str,
                  log_path: Path) -> "subprocess.Popen[bytes]":
    with log_path.open("a") as log:
        process = stack.enter_context(
            subprocess.Popen(command.split(), stdout=subprocess.PIPE, stderr=log))
    stack.callback(process.kill)
    return process


def create_hosts(stack: contextlib.ExitStack, options: argparse.Namespace) -> list[str]:
    """Returns the command prefix of each host."""
    for command in ("link set lo up", "link add name hub up type bridge",
                    f"address add {HUB_HOST}/24 dev hub"):
        run_command(f"ip {command}")
    prefixes = []
    limit = f"root tbf rate {options.link_mb_per_second}mbps burst 512k latency 50ms"
    for index in range(options.hosts):
        process_id = start_process(stack, "unshare --net sleep infinity", Path(os.devnull)).pid
        while os.readlink(f"/proc/{process_id}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        prefix = f"nsenter --net --target {process_id}"
        for command in (
                f"ip link add name port{index} type veth peer name eth0 netns {process_id}",
                f"ip link set port{index} up master hub", f"tc qdisc add dev port{index} {limit}",
                f"{prefix} ip link set lo up", f"{prefix} ip link set eth0 up",
                f"{prefix} ip address add 10.77.0.{index + 2}/24 dev eth0",
                f"{prefix} tc qdisc add dev eth0 {limit}"):
            run_command(command)
        prefixes.append(f"{prefix} taskset --cpu-list {2 * index},{2 * index + 1}")
    return prefixes or [""]


def get_link_bytes() -> int:
    """Returns the bytes that all hosts have sent and received."""
    return sum(link["stats64"]["rx"]["bytes"] + link["stats64"]["tx"]["bytes"]
               for link in json.loads(run_command("ip -json -stats link show master hub")))


def get_cpu_seconds(processes: list["subprocess.Popen[bytes]"]) -> float:
    return sum(int(ticks) / os.sysconf("SC_CLK_TCK") for process in processes
               for ticks in Path(f"/proc/{process.pid}/stat").read_text().split()[13:15])


def measure_job(stack: contextlib.ExitStack, options: argparse.Namespace, prefixes: list[str],
                storage: str, kill_phase: str) -> dict[str, Any]:
    def call_client(command: str) -> Any:
        return json.loads(run_command(f"{binary} {command} --json --coordinator {COORDINATOR}"))

    binary = options.binary
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.scratch)))
    log_path = directory / "log"
    processes = [start_process(
        stack, f"{binary} coordinator --state {directory}/state --listen {COORDINATOR}", log_path)]
    for index in range(options.workers):
        processes.append(start_process(
            stack, f"{prefixes[index % len(prefixes)]} {binary} worker --coordinator {COORDINATOR}"
            f" --scratch {directory}/{index} --memory {options.memory} --threads 1", log_path))
    while len(call_client("workers")["workers"]) < options.workers:
        time.sleep(0.05)
    time.sleep(0.3)

    output = f"{storage}/output/{time.time_ns()}"
    start_cpu_seconds, start_link_bytes = get_cpu_seconds(processes), get_link_bytes()
    start_seconds = time.monotonic()
    client = start_process(stack, f"{binary} submit --json --coordinator {COORDINATOR} --stable "
                           f"--key {KEY} --input {storage}/input --output {output} "
                           f"{options.submit_options}", log_path)
    if kill_phase != "none":
        tasks = f"{kill_phase}s"
        while not any(job[tasks]["completed"] > KILL_FRACTION * job[tasks]["total"]
                      for job in call_client("status")["jobs"]):
            time.sleep(0.03)
        processes[1].kill()
        shutil.rmtree(directory / "0", ignore_errors=True)
    status = json.loads(client.communicate(timeout=200)[0])
    figures = {"wall_seconds": time.monotonic() - start_seconds,
               "cpu_seconds": get_cpu_seconds(processes) - start_cpu_seconds,
               "link_bytes": get_link_bytes() - start_link_bytes}
    run_command(f"{binary} verify --json {output}")
    log = log_path.read_text()
    return {**figures, "failed_push_count": log.count("push failed"),
            "missing_bytes": sum(map(int, re.findall(r"missing_bytes=(\d+)", log))),
            **{name: status[name] for name in ("input_bytes", "shuffle_bytes", "maps", "reduces",
                                               "workers", "phase_seconds", "activity_seconds")}}


def start_store(stack: contextlib.ExitStack, directory: Path) -> None:
    access_key, secret_key = secrets.token_hex(8), secrets.token_hex(16)
    os.environ.update(
        AWS_ENDPOINT_URL=f"http://{HUB_HOST}:9000", AWS_REGION="us-east-1", HOME=str(directory),
        AWS_ACCESS_KEY_ID=access_key, AWS_SECRET_ACCESS_KEY=secret_key, MINIO_ROOT_USER=access_key,
        MINIO_ROOT_PASSWORD=secret_key, MINIO_UPDATE="off", MINIO_BROWSER="off")
    start_process(stack, f"minio --no-compat server --quiet --address {HUB_HOST}:9000 "
                  f"{directory}/store", directory / "store.log")
    time.sleep(3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {
            "binary": "build/rangesort", "distribution": "uniform", "size": "4GB", "workers": 32,
            "memory": "64MiB", "hosts": 0, "link-mb-per-second": 170, "repeats": 3,
            "kill-phases": "none,map,reduce", "storage": "/dev/shm", "scratch": "/dev/shm",
            "submit-options": "",
    }.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--s3", action="store_true")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.storage)))
        (directory / "secret").touch(mode=0o600)
        (directory / "secret").write_text(secrets.token_hex(16))
        os.environ["RANGESORT_SECRET_FILE"] = str(directory / "secret")
        prefixes = create_hosts(stack, options)
        bucket_directory = directory / "store" / "bucket"
        bucket_directory.mkdir(parents=True)
        storage = "s3://bucket" if options.s3 else str(bucket_directory)
        if options.s3:
            start_store(stack, directory)
        run_command(f"{options.binary} generate --json --output {storage}/input --size "
                    f"{options.size} --distribution {options.distribution}")
        for _, kill_phase, shuffle in itertools.product(
                range(options.repeats), options.kill_phases.split(","), ("pull", "push")):
            os.environ.pop("RANGESORT_PUSH_SHUFFLE", None)
            if shuffle == "push":
                os.environ["RANGESORT_PUSH_SHUFFLE"] = "1"
            (bucket_directory / "output").mkdir()
            with contextlib.ExitStack() as job_stack:
                figures = measure_job(job_stack, options, prefixes, storage, kill_phase)
            shutil.rmtree(bucket_directory / "output")
            print(json.dumps({"shuffle": shuffle, "kill_phase": kill_phase, **figures}), flush=True)


if __name__ == "__main__":
    main()
