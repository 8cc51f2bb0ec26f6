"""Two series in one root, where the first one's --output also matches the names of the second.

From the second night on, the second series gets empty outputs with exit status 0.
--control gives both series a prefix, so that neither template matches the other's names.
"""

from harness import FORMAT_OPTIONS, make_records, run_script

NIGHTS = ["2027-03-01", "2027-03-02", "2027-03-03"]


def check_behaviour(environment, is_control):
    first_output = "sorted/billing-{partition}" if is_control else "sorted"
    series = [(first_output, FORMAT_OPTIONS),
              ("sorted/audit-{partition}", ["--record-size", "100", "--key", "40:20"])]
    for night in NIGHTS:
        environment.write_file(f"scans/{night}/depot.dat", make_records(night))
        for output, options in series:
            result = environment.run_command("dataset", "sync", "--input", "scans/{partition}",
                                             "--output", output, *options, "--workers", 1)
            if result.returncode != 0:
                return is_control, f"sync to {output} exits with {result.returncode} on {night}"
    record_counts = {
        night: sum(environment.read_labels("sorted", "--partition", f"audit-{night}",
                                           "--strict").values())
        for night in NIGHTS}
    return set(record_counts.values()) != {1000}, (
        f"every sync exits with 0; of 1000 records a night, the audit series has {record_counts}")


run_script(check_behaviour)
