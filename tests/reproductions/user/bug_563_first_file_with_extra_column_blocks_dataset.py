"""On the first night, the first of three files has an extra column, and the depot then corrects it.

No documented step gets the three good files into the dataset. --control gives the extra column to
the last file.
"""

import shutil

from common import IS_CONTROL
from harness import CSV_OPTIONS, format_night, generate_csv, run_scenario


def repair_night(dataset):
    odd_index = 3 if IS_CONTROL else 1
    for index in (1, 2, 3):
        dataset.write_file(1, f"depot-{index}.csv", generate_csv(index, 100, index == odd_index))
    dataset.run_sync()
    path = dataset.write_file(1, f"depot-{odd_index}.csv", generate_csv(odd_index, 100))

    def rebuild_night():
        for output in dataset.root.glob(f"{format_night(1)}*"):
            shutil.rmtree(output)
        return dataset.run_sync("--rebuild", format_night(1), "--changed-files", "replace")

    def withdraw_file():
        dataset.run_dataset_command("withdraw", "--file", path)
        return dataset.run_sync("--changed-files", "replace")

    steps = {"sync": dataset.run_sync,
             "replace": lambda: dataset.run_sync("--changed-files", "replace"),
             "delete and rebuild": rebuild_night, "withdraw": withdraw_file,
             "delete and rebuild again": rebuild_night}
    observations = []
    for name, run_step in steps.items():
        result = run_step()
        row_count = max(0, dataset.run_command("read", dataset.root).stdout.count(b"\n") - 1)
        # The repair of a file without a readable record waits for an acknowledgement.
        if (result.returncode, row_count) == (4, 300):
            dataset.run_dataset_command("acknowledge", "--file", path)
            result = dataset.run_sync()
        observations.append(f"{name}: exit_status={result.returncode} row_count={row_count}")
        if (result.returncode, row_count) == (0, 300):
            return False, observations[-1]
    return True, "; ".join(observations)


run_scenario(repair_night, CSV_OPTIONS)
