"""An input file is a symbolic link. `dataset withdraw` gets the URL that `dataset files` prints.

It resolves the link, and says that no sorted file matches. --control uses a regular file.
"""

import json

from harness import FORMAT_OPTIONS, make_records, run_script


def check_behaviour(environment, is_control):
    environment.write_file("scans/2027-03-01/b.dat", make_records("b"))
    target_path = environment.write_file("store/a.dat", make_records("a"))
    path = environment.directory / "scans/2027-03-01/a.dat"
    if is_control:
        target_path.rename(path)
    else:
        path.symlink_to(target_path)
    environment.run_command("dataset", "sync", "--input", "scans/{partition}", "--output", "sorted",
                            *FORMAT_OPTIONS, "--workers", 1, expected_statuses=[0])
    listing = environment.run_command("dataset", "files", "sorted", "--json", expected_statuses=[0])
    url = next(file["url"] for file in json.loads(listing.stdout)["files"]
               if file["url"].endswith("/a.dat"))
    status = environment.run_command("dataset", "withdraw", "sorted", "--file", url, "--workers",
                                     1).returncode
    labels = environment.read_labels("sorted")
    return "a" in labels, f"withdraw exits with {status}, and the dataset has {labels}"


run_script(check_behaviour)
