"""A template with `*` after its placeholder, and one partition name that starts with another.

The files of `north-east` are sorted into `north`, with exit status 0. With --identity-scope
partition they are sorted into both. --control names the second depot `northeast`.
"""

from harness import FORMAT_OPTIONS, make_records, run_script


def check_behaviour(environment, is_control):
    depots = ["north", "northeast" if is_control else "north-east"]
    for depot in depots:
        environment.write_file(f"scans/{depot}-1.dat", make_records(depot))
    labels = {}
    for scope in ("dataset", "partition"):
        result = environment.run_command(
            "dataset", "sync", "--input", "scans/{partition}-*.dat", "--output", scope,
            "--identity-scope", scope, *FORMAT_OPTIONS, "--workers", 1)
        if result.returncode != 0:
            return is_control, f"sync exits with {result.returncode}"
        labels[scope] = environment.read_labels(scope, "--strict")
    # One partition `north` with both files would be a consistent reading of the template too.
    is_doubled = labels["partition"] != {depot: 1000 for depot in depots}
    second = environment.run_command("read", "dataset", "--partition", depots[1], "--strict")
    is_empty = second.returncode == 0 and not second.stdout
    return (is_doubled or is_empty,
            f"sync exits with 0; partition={depots[1]} has {len(second.stdout) // 100} of 1000 "
            f"records; with --identity-scope partition the dataset has {labels['partition']}")


run_script(check_behaviour)
