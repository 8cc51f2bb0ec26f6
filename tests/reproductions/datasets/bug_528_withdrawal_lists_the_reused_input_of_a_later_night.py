"""Each night's full copy arrives in one undated directory, with --identity-scope partition.
A file is then withdrawn from the first night.

The withdrawal lists the directory, which holds the second night by now. It records that night's
files as `changed` in the first night, and no later sync ends those entries. With --changed-files
replace it replaces the first night's other records by those of the second night.
--control uses --identity-scope dataset.
"""

from harness import FORMAT_OPTIONS, make_records, run_script

FIRST, SECOND = "2027-03-01", "2027-03-02"


def check_behaviour(environment, is_control):
    def run_sync(root, *options, expected_statuses=(0,)):
        return environment.run_command("dataset", "sync", "--input", "inbox", "--output", root,
                                       *FORMAT_OPTIONS, "--workers", 1, "--identity-scope",
                                       "dataset" if is_control else "partition", *options,
                                       expected_statuses=expected_statuses).returncode

    for night in (FIRST, SECOND):
        for name in "ab":
            environment.write_file(f"inbox/{name}.dat", make_records(f"{name}-{night}"))
        for root in ("refuse", "replace"):
            run_sync(root, "--partition", night)
    for root in ("refuse", "replace"):
        environment.run_command("dataset", "withdraw", root, "--file", "inbox/a.dat", "--partition",
                                FIRST, "--changed-files", root, "--workers", 1,
                                expected_statuses=[0])
    status = run_sync("refuse", "--changed-files", "replace", expected_statuses=(0, 4))
    labels = environment.read_labels("replace", "--partition", FIRST)
    return (status != 0 or labels != {f"b-{FIRST}": 1000},
            f"after a plain withdrawal, sync exits with {status}; after one with --changed-files "
            f"replace, partition={FIRST} has {labels}")


run_script(check_behaviour)
