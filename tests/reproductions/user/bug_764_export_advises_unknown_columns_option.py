"""A column is added to --columns on night 2. The export drops all columns and advises --columns.

--control keeps the columns.
"""

from common import IS_CONTROL, require
from harness import generate_records, run_scenario


def export_month(dataset):
    columns = "depot=28:8:text"
    dataset.write_file(1, "depot-1.dat.gz", generate_records(1, 100))
    dataset.run_sync("--columns", columns, expected_status=0)
    dataset.write_file(2, "depot-1.dat.gz", generate_records(2, 100))
    dataset.run_sync("--columns", columns if IS_CONTROL else f"{columns},cents=52:8:text",
                     expected_status=0)
    result = dataset.run_dataset_command("export", "--output", dataset.directory / "month")
    if b"choose with --columns" not in result.stderr:
        require(result.returncode == 0, f"export failed: {result.stderr.decode()[-300:]}")
        return False, "the export does not advise --columns"
    result = dataset.run_dataset_command("export", "--output", dataset.directory / "month-2",
                                         "--columns", columns)
    return result.returncode != 0, (f"export --columns exit_status={result.returncode}: "
                                    f"{result.stderr.decode().strip()[-120:]}")


run_scenario(export_month)
