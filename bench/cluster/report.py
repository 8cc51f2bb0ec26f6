"""The figures of one job on a cluster, as text."""

from typing import Any

from figures import Figures, print_rows
from time_profile import Counters, print_time_profile
from workloads import GB, MIB

MB = 10**6
KIB = 1024


def divide_or_zero(dividend: float, divisor: float) -> float:
    return dividend / divisor if divisor else 0


def sum_counters(hosts: list[Counters]) -> Counters:
    return {name: sum(counters[name] for counters in hosts) for name in hosts[0]}


def summarize_usage(hosts: list[Counters]) -> dict[str, str]:
    """Returns means over the hosts, and the range of their CPU use."""
    total = sum_counters(hosts)
    busy_percents = [100 * divide_or_zero(host["busy_cpu_seconds"], host["available_cpu_seconds"])
                     for host in hosts]

    def format_mean(name: str, divisor_name: str, unit: float) -> str:
        return f"{divide_or_zero(total[name], total[divisor_name]) / unit:.0f}"

    def format_percent(name: str) -> str:
        return format_mean(name, "available_cpu_seconds", 0.01)

    return {
        "s": f"{hosts[0]['seconds']:.1f}",
        "CPU%": format_percent("busy_cpu_seconds"),
        "min-max": f"{min(busy_percents):.0f}-{max(busy_percents):.0f}",
        "workers%": format_percent("worker_cpu_seconds"),
        "store%": format_percent("store_cpu_seconds"),
        "worker CPU s": f"{total['worker_cpu_seconds']:.0f}",
        "in MB/s": format_mean("received_bytes", "seconds", MB),
        "out MB/s": format_mean("sent_bytes", "seconds", MB),
        "read MB/s": format_mean("disk_read_bytes", "seconds", MB),
        "write MB/s": format_mean("disk_written_bytes", "seconds", MB),
        "scratch reads/s": format_mean("scratch_read_count", "seconds", 1),
        "mean KiB": format_mean("scratch_read_bytes", "scratch_read_count", KIB),
        "cache MiB": format_mean("cache_byte_seconds", "seconds", MIB)}


def compute_figures(job: dict[str, Any], usage: dict[str, list[Counters]],
                    floor_seconds: float) -> Figures:
    status = job["status"]
    total = sum_counters([counters for hosts in usage.values() for counters in hosts])
    return {
        "wall_seconds": job["wall_seconds"],
        "wall_per_floor": job["wall_seconds"] / floor_seconds,
        **{f"{phase}_seconds": end - start for phase, (start, end) in job["phases"].items()},
        **({"fault_seconds": job["fault_seconds"]} if "fault_seconds" in job else {}),
        **({"max_preparation_seconds": max(job["preparation_seconds"]),
            "prepared_map_attempts": job["prepared_status"]["maps"]["attempts"]}
           if "prepared_status" in job else {}),
        **job["coordinator_figures"],
        **({"max_range_over_mean": job["verification"]["max_range_to_mean_ratio"]}
           if "verification" in job else {}),
        "maps": status["maps"]["total"],
        "map_attempts": status["maps"]["attempts"],
        "map_reruns": status["maps"]["reruns"],
        "ranges": status["reduces"]["total"],
        "reduce_attempts": status["reduces"]["attempts"],
        "lost_workers": status["workers"]["lost"],
        "reexecuted_gb": status["reexecuted_bytes"] / GB,
        "shuffle_gb": status["shuffle_bytes"] / GB,
        "peak_rss_mib": job["peak_rss_bytes"] // MIB,
        "worker_cpu_seconds_per_gb": total["worker_cpu_seconds"] / (status["input_bytes"] / GB),
        "host_cpu_seconds_per_gb": total["busy_cpu_seconds"] / (status["input_bytes"] / GB),
        "huge_page_failures": total["huge_page_failure_count"],
        "scratch_read_gb": total["scratch_read_bytes"] / GB,
        "max_host_scratch_reads": max(sum(counters["scratch_read_count"] for counters in phases)
                                      for phases in zip(*usage.values())),
        "mean_scratch_read_kib":
            divide_or_zero(total["scratch_read_bytes"], total["scratch_read_count"]) / KIB}


def format_values(values: dict[str, float]) -> str:
    return " ".join(f"{name}={round(value, 2)}" for name, value in values.items())


def print_job(name: str, job: dict[str, Any], usage: dict[str, list[Counters]],
              figures: Figures) -> None:
    print(f"\n{name}: {format_values(figures)}")
    print("events:", format_values(job["event_counts"]))
    print("CPU% by second:", *(f"{100 * sum(fractions) / len(fractions):.0f}"
                               for fractions in zip(*job["busy_cpu_fractions"])))
    rows = {phase: summarize_usage(hosts) for phase, hosts in usage.items()
            if hosts[0]["seconds"] > 0}
    print_rows([["phase", *summarize_usage(usage["reduce"])],
                *([phase, *row.values()] for phase, row in rows.items())])
    print_time_profile(job)
