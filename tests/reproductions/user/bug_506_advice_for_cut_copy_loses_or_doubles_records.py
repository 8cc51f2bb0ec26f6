"""Follows each step that `dataset status` names for a cut copy. One must give the right records.

--control delivers a grown copy, for which the withdrawal is right.
"""

from common import IS_CONTROL
from harness import FIXED_OPTIONS, Dataset, generate_records, run_scenario


def follow_steps(parent):
    original, other = generate_records(1, 2000), generate_records(2, 2000)
    copy = original + generate_records(3, 500) if IS_CONTROL else original[:1200]
    expected_records = max(original, copy, key=len) + other
    observations = []
    for index, step in enumerate(("withdraw", "--allow-overlap", "acknowledge", "--exclude")):
        directory = parent.directory / f"case-{index}"
        directory.mkdir()
        dataset = Dataset(directory, FIXED_OPTIONS)
        original_path = dataset.write_file(1, "depot-1.dat.gz", original)
        dataset.run_sync(expected_status=0)
        dataset.write_file(2, "depot-2.dat.gz", other)
        copy_path = dataset.write_file(2, "depot-1-0301.dat.gz", copy)
        dataset.run_sync(expected_status=4)
        if step not in (problems := dataset.get_problems()):
            continue
        if step == "withdraw":
            # "that file" can mean either one.
            if dataset.run_dataset_command("withdraw", "--file", copy_path).returncode != 0:
                dataset.run_dataset_command("withdraw", "--file", original_path)
        elif step == "acknowledge":
            dataset.run_dataset_command("acknowledge", "--file", copy_path)
        options = [step, copy_path.name] if step.startswith("--") else []
        if step == "withdraw" and "&& rangesort dataset sync" in problems:
            options = ["--allow-overlap", copy_path]  # The second command of that step.
        result = dataset.run_sync(*options)
        extra_count, missing_count = dataset.compare_records(expected_records)
        observations.append(f"{step}: exit_status={result.returncode} extra_count={extra_count} "
                            f"missing_count={missing_count}")
        if (result.returncode, extra_count, missing_count) == (0, 0, 0):
            return False, observations[-1]
    return True, "; ".join(observations)


run_scenario(follow_steps)
