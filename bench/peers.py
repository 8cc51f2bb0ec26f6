"""Measures the two-copy floor, Spark and DuckDB. Each time includes making the output durable.

The sorts get the cores of the run and the total memory of rangesort's workers. They do not sort
stably. They read the `text` distribution or, from a dataset with compressed files, lines that end
with LF, and then write zstd.
"""

import contextlib
import os
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

from dataset import Run, list_key_bytes
from machine import (Command, build_tool, get_session_cpu_seconds, list_files, read_session_stats,
                     run_command, start_process, time_commands)
from workloads import MIB

PACKAGES = ("pyspark=4.1.2", "openjdk=21", "duckdb-cli=1.5.1")
CSV_DIALECT = r"header false, delim '\t', quote '', escape ''"
SPARK_RESERVED_MIB = 300
SPARK_SPLIT_BYTES = 64 * 10**6


def install_peers(prefix: Path) -> None:
    if not prefix.exists():
        run_command(["micromamba", "create", "--yes", "--prefix", prefix,
                     "--channel", "conda-forge", *PACKAGES])


def measure_floor(run: Run, mode: str) -> dict[str, float]:
    run.output_directory.mkdir()
    return time_commands([build_tool("copy_twice"), run.dataset.directory, run.scratch_directory,
                          run.output_directory, mode],
                         printed_figures=("map_seconds", "reduce_seconds"))


def quote_sql(path: Path) -> str:
    return "'" + str(path).replace("'", "''") + "'"


def make_duckdb_command(prefix: Path, script: str) -> Command:
    return [prefix / "bin/duckdb", "-bail", "-c",
            f"SET autoinstall_known_extensions = false; {script}"]


def convert_parquet_to_lines(prefix: Path, parquet_path: Path, path: Path) -> None:
    run_command(make_duckdb_command(prefix, f"""
        COPY (FROM {quote_sql(parquet_path)}) TO {quote_sql(path)} (format csv, {CSV_DIALECT})"""))


def measure_duckdb(run: Run, prefix: Path) -> dict[str, float]:
    run.output_directory.mkdir()
    if run.dataset.compressed_directory:
        dialect, name, output_format = CSV_DIALECT, "sorted.parquet", "parquet, compression zstd"
    else:
        dialect, name = rf"{CSV_DIALECT}, new_line '\r\n'", "sorted.txt"
        output_format = f"csv, {dialect}"
    output_path = run.output_directory / name
    read_options = re.sub(r"([a-z]) ", r"\1 = ", dialect)
    script = f"""
        SET threads = {len(os.sched_getaffinity(0))};
        SET memory_limit = '{run.workload.workers * run.workload.memory // MIB}MiB';
        SET temp_directory = {quote_sql(run.scratch_directory)};
        CREATE VIEW lines AS FROM read_csv(
            {quote_sql(run.dataset.input_directory / "*")}, auto_detect = false,
            columns = {{line: 'VARCHAR'}}, {read_options});
        COPY (FROM lines ORDER BY line[:{len(list_key_bytes(run.dataset.key))}])
            TO {quote_sql(output_path)} (format {output_format});"""
    return time_commands(make_duckdb_command(prefix, script), ["sync", output_path])


def make_spark_settings(run: Run, executor_count: int) -> dict[str, object]:
    """`executor_count` 0 selects local mode, which has one JVM."""
    jvm_count = max(executor_count, 1)
    cores_per_jvm = len(os.sched_getaffinity(0)) // jvm_count
    # Half of each heap is sort memory. The rest keeps garbage collection cheap.
    heap_mib = 2 * run.workload.workers * run.workload.memory // MIB // jvm_count
    heap_mib += SPARK_RESERVED_MIB
    compresses = str(bool(run.dataset.compressed_directory)).lower()
    role = "executor" if executor_count else "driver"
    return {
        "master": (f"local-cluster[{executor_count},{cores_per_jvm},{heap_mib}]"
                   if executor_count else f"local[{cores_per_jvm}]"),
        "driver.memory": "2g",
        f"{role}.memory": f"{heap_mib}m",
        f"{role}.extraJavaOptions": (f"-Xms{heap_mib}m -XX:+UseTransparentHugePages "
                                     f"-XX:+UseParallelGC -XX:ParallelGCThreads={cores_per_jvm}"),
        "memory.fraction": 0.5,
        "ui.enabled": "false",
        "master.rest.enabled": "false",
        "log.level": "WARN",
        "locality.wait": 0,
        "buffer.size": MIB,
        # The `text` distribution does not compress.
        "shuffle.compress": compresses,
        "shuffle.spill.compress": compresses,
        "shuffle.file.buffer": "256k",
        # Retries delay the detection of a lost executor.
        "shuffle.io.maxRetries": 0,
        "sql.adaptive.enabled": "false",
        "sql.shuffle.partitions": max(run.workload.size // (40 * 10**6), cores_per_jvm * jvm_count),
        "sql.files.maxPartitionBytes": SPARK_SPLIT_BYTES,
        "sql.warehouse.dir": run.directory / "warehouse",
        # Writes no .crc files.
        "hadoop.fs.file.impl": "org.apache.hadoop.fs.RawLocalFileSystem",
        "hadoop.io.file.buffer.size": MIB,
        "hadoop.mapreduce.fileoutputcommitter.algorithm.version": 2,
    }


def kill_executor(session_id: int, has_killed: threading.Event) -> None:
    for pid in read_session_stats(session_id):
        # Executors start short-lived processes, which may have exited.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if b"CoarseGrainedExecutorBackend" in Path(f"/proc/{pid}/cmdline").read_bytes():
                os.kill(pid, signal.SIGKILL)
                has_killed.set()
                return


def measure_spark(run: Run, prefix: Path, log_path: Path, uses_executors: bool,
                  kill_delay_seconds: float | None) -> dict[str, float]:
    """Excludes Spark's start-up and shutdown. A kill needs `uses_executors`."""
    executor_count = max(len(os.sched_getaffinity(0)) // 4, 2) if uses_executors else 0
    spark_home = next(prefix.glob("lib/python*/site-packages/pyspark"))
    environment = {
        **os.environ, "JAVA_HOME": str(prefix / "lib/jvm"), "SPARK_HOME": str(spark_home),
        "PYSPARK_PYTHON": str(prefix / "bin/python"), "SPARK_SCALA_VERSION": "2.13",
        "SPARK_LOCAL_IP": "127.0.0.1", "SPARK_LOCAL_HOSTNAME": "localhost",
        "SPARK_LOCAL_DIRS": str(run.scratch_directory)}
    command = [spark_home / "bin/spark-submit",
               *(f"--conf=spark.{name}={value}"
                 for name, value in make_spark_settings(run, executor_count).items()),
               Path(__file__).with_name("spark_job.py"), run.dataset.input_directory,
               run.output_directory, executor_count,
               "zstd" if run.dataset.compressed_directory else "none"]
    with start_process(command, log_path, env=environment, stdout=subprocess.PIPE) as spark:
        assert spark.stdout
        if "ready\n" not in spark.stdout:
            raise RuntimeError(f"Spark did not start; see {log_path}")
        start_cpu_seconds, start_seconds = get_session_cpu_seconds(spark.pid), time.monotonic()
        has_killed = threading.Event()
        timer = threading.Timer(kill_delay_seconds or 0, kill_executor, (spark.pid, has_killed))
        if kill_delay_seconds is not None:
            timer.start()
        has_succeeded = "done\n" in spark.stdout
        timer.cancel()
        if not has_succeeded:
            raise RuntimeError(f"Spark failed; see {log_path}")
        if kill_delay_seconds is not None and not has_killed.is_set():
            raise RuntimeError("missed fault: Spark ended before "
                               f"kill_delay_seconds={kill_delay_seconds:.2f}")
        run_command(["sync", *list_files(run.output_directory)])
        return {"wall_seconds": time.monotonic() - start_seconds,
                "cpu_seconds": get_session_cpu_seconds(spark.pid) - start_cpu_seconds}
