"""`rangesort sort` must work in the image of deploy/Containerfile, given a writable volume.

Builds the image's root from the last stage, and runs as its user with HOME=/, as a container
runtime does for a user without an account. Needs root. The control adds /tmp.
"""

import shutil
import subprocess

from common import IS_CONTROL, TIMEOUT_SECONDS, SetupError
from harness import build_image_root, run_main

SCRIPT = """ip link set lo up && mount --rbind /dev dev && mount --rbind /proc proc &&
exec chroot --userspec=65532:65532 . /usr/bin/rangesort sort --input /data/a.csv \
    --output /data/sorted --key depot --workers 1 --threads 1 --memory 256MiB"""


def check(directory, stack):
    root = directory / "root"
    (directory / "bundle.crt").touch()
    environment = build_image_root(root, directory / "bundle.crt")
    for name in ("dev", "proc", "data"):
        (root / name).mkdir(exist_ok=True)
    (root / "data/a.csv").write_text("depot\nOslo\nLyon\n")
    shutil.chown(root / "data", 65532, 65532)
    if IS_CONTROL:
        (root / "tmp").mkdir(exist_ok=True)
        (root / "tmp").chmod(0o1777)
    result = subprocess.run(["unshare", "--mount", "--net", "sh", "-c", SCRIPT], cwd=root,
                            env={"HOME": "/", "PATH": "/usr/sbin:/usr/bin", **environment},
                            capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    if result.returncode == 0:
        return False, "the image sorts a file"
    if "rangesort: " not in result.stderr:
        raise SetupError(result.stderr)
    return True, f"exit_status={result.returncode}: {result.stderr.splitlines()[-1]}"


run_main(check)
