"""`read ROOT/NAME --strict` returns withdrawn records during a rolling restart of MinIO.

An output is adopted and one of its files is withdrawn while the first of three servers is down.
While the second is down, the store lists the log but answers 404 for its entry 0, so the reader
takes the output for a standalone one. The control has only the second outage. Needs root.
"""
# mark: large

from common import IS_CONTROL, get_last_line
from network import MinioCluster
from workspace import KEY_OPTIONS, LOCAL_OPTIONS, make_records, run_check, write_records

ROOT = "s3://freight/sorted"
NIGHT = "2027-01-01"


def check_reader(workspace):
    store = MinioCluster(workspace, 3)
    night = workspace.directory / "scans" / NIGHT
    write_records(night / "a.dat", make_records(1))
    write_records(night / "b.dat", make_records(2))
    workspace.run_command("sort", "--input", night, "--output", f"{ROOT}/{NIGHT}", *KEY_OPTIONS,
                          *LOCAL_OPTIONS)
    if not IS_CONTROL:
        store.kill_servers(0)
        store.wait_for_drives()
    workspace.run_command("dataset", "init", ROOT)
    workspace.run_command("dataset", "withdraw", ROOT, "--file", night / "b.dat")
    expected_count = len(workspace.read_records(f"{ROOT}/{NIGHT}", "--strict"))
    if not IS_CONTROL:
        store.end_outage(0)
    store.kill_servers(1)
    store.wait_for_drives()

    read = workspace.run_command("read", f"{ROOT}/{NIGHT}", "--strict", expected_status=None)
    record_count = len(read.stdout) // 100
    listed_count = store.repeat_request("list_objects_v2",
                                        Prefix="sorted/_dataset/log/")["KeyCount"]
    return read.returncode == 0 and record_count != expected_count, (
        f"`read --strict` has exit_status={read.returncode} with record_count={record_count}, "
        f"expected {expected_count}; the store lists entry_count={listed_count}; "
        f"message={get_last_line(read.stderr)!r}")


run_check(check_reader)
