"""`vacuum` follows a link in `_dataset/leases`, and deletes files whose names end with a number.

--control: there is no link.
"""

from common import IS_CONTROL
from harness import generate_csv, run_scenario


def check_vacuum(workspace):
    workspace.write_file("scans/2027-03-01/depot.csv", generate_csv("depot"))
    workspace.run_sync(expected_status=0)
    paths = [workspace.write_file(f"invoices/{name}", "content\n")
             for name in ("2027/invoice-1041", "export-2027-03-01", "20270301")]
    if not IS_CONTROL:
        (workspace.directory / "sorted/_dataset/leases/link").symlink_to(
            workspace.directory / "invoices")
    result = workspace.run_command("dataset", "vacuum", "sorted")
    deleted_names = [path.name for path in paths if not path.exists()]
    return bool(deleted_names), (f"vacuum with exit_status={result.returncode} deleted these files "
                                 f"outside the root: {deleted_names}")


run_scenario(check_vacuum)
