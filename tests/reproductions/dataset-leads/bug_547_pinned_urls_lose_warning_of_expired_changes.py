"""A night is corrected after the tag, and then expires. The feed is read from pinned URLs.

The control reads the root.
"""

from common import IS_CONTROL, upload_file
from harness import NIGHTS, count_labels, make_records, run_check, run_program, run_sync


def check_behaviour():
    for night in NIGHTS[:2]:
        upload_file(f"in/{night}/a.dat", make_records(night))
    run_sync()
    run_program("dataset", "tag", "out", "billed")
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("corrected"))
    upload_file(f"in/{NIGHTS[1]}/b.dat", make_records("late"))
    run_sync("--changed-files", "replace")
    run_program("dataset", "expire", "out", "--partition", NIGHTS[0])
    listing = run_program("read", "out", "--list-outputs", "--strict", statuses=None)
    if listing.returncode != 0:
        return False, f"--list-outputs --strict status={listing.returncode}"
    urls = ["out"] if IS_CONTROL else listing.stdout.decode().splitlines()
    feed = run_program("read", *urls, "--since", "billed", "--changes", "insert", "--strict",
                       statuses=None)
    labels = count_labels(feed.stdout)
    return feed.returncode == 0 and "corrected" not in labels, (
        f"read --since --strict status={feed.returncode}, insertions={labels}")


run_check(check_behaviour)
