"""A CSV file is cut inside its last field, so an amount loses three digits.

A refusal, a pending file or a message that names the file passes.
--control cuts inside the preceding field.
"""

from common import IS_CONTROL
from harness import CSV_OPTIONS, generate_csv, run_scenario


def sort_cut_file(dataset):
    content = generate_csv(1, 1000)
    line_end = content.index(b"\n", len(content) // 2)
    cut_content = content[:line_end - (8 if IS_CONTROL else 3)]
    dataset.write_file(1, "depot-1.csv", cut_content)
    dataset.write_file(1, "depot-2.csv", generate_csv(2, 10))
    result = dataset.run_sync()
    if result.returncode != 0 or b"depot-1.csv" in result.stderr:
        return False, f"the cut file is reported, exit_status={result.returncode}"
    cut_row = cut_content.splitlines()[-1]
    return cut_row in dataset.read_output().splitlines(), (
        f"exit_status=0; the dataset has row={cut_row.decode()} instead of "
        f"{content[:line_end].splitlines()[-1].decode()}")


run_scenario(sort_cut_file, CSV_OPTIONS)
