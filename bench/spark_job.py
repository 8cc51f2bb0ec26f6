"""Sorts text lines with Spark's DataFrame API, entirely on the JVM. Run by peers.py.

Prints "ready" once Spark has started, "done" after the sort, and then waits to be killed.
"""

import signal
import sys
import time

from pyspark.sql import SparkSession  # type: ignore[import, unused-ignore]


def sort_lines(input_directory: str, output_directory: str, executor_count: int,
               compression: str) -> None:
    session = SparkSession.builder.getOrCreate()
    # The list includes the driver.
    while len(session.sparkContext._jsc.sc().statusTracker().getExecutorInfos()) <= executor_count:
        time.sleep(0.05)
    # Loads the SQL classes on every executor, which counts as start-up.
    session.range(0, 1024, numPartitions=session.sparkContext.defaultParallelism).collect()
    print("ready", flush=True)
    lines = session.read.text(input_directory)
    writer = lines.orderBy("value").write
    if compression == "none":
        writer.text(output_directory, lineSep="\r\n")
    else:
        writer.parquet(output_directory, compression=compression)
    print("done", flush=True)
    signal.pause()


if __name__ == "__main__":
    sort_lines(sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4])
