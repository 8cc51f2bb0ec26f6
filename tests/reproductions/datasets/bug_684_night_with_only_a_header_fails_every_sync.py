"""An earlier night has only a CSV file with a header and no record.

Each sync runs a job for it that fails, and exits with 1, also with the --allow-empty that the error
advises. --control makes that file 0 bytes long, and the syncs exit with 0.
"""

from harness import run_script


def check_behaviour(environment, is_control):
    environment.write_file("scans/2027-03-01/a.csv", b"parcel,depot\n1,north\n")
    environment.write_file("scans/2027-03-02/a.csv", b"" if is_control else b"parcel,depot\n")
    environment.write_file("scans/2027-03-03/a.csv", b"parcel,depot\n2,south\n")
    statuses = [
        environment.run_command("dataset", "sync", "--input", "scans/{partition}", "--output",
                                "sorted", "--key", "parcel", "--workers", 1, *options).returncode
        for options in ([], [], ["--allow-empty"])]
    return 1 in statuses, f"two syncs and one with --allow-empty exit with {statuses}"


run_script(check_behaviour)
