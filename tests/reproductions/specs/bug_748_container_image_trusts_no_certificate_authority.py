"""The image of deploy/Containerfile must verify an HTTPS store with the bundle that it contains.

Builds the image's root from the COPY and ENV lines of the last stage. The store's certificate
stands in for Debian's bundle. Needs root, for chroot. The control adds /usr/lib/ssl/cert.pem.
"""

import os
import shutil
import subprocess

from common import IS_CONTROL, TIMEOUT_SECONDS, SetupError
from harness import build_image_root, run_main, sort_input, start_minio


def check(directory, stack):
    start_minio(directory, stack, uses_tls=True)
    bundle_path, root = directory / "certificates/public.crt", directory / "root"
    (directory / "a.txt").write_text("b\na\n")
    sort_input(directory / "a.txt", "s3://freight/sorted",
               env={**os.environ, "AWS_CA_BUNDLE": str(bundle_path), "TMPDIR": str(directory)})
    environment = build_image_root(root, bundle_path)
    if IS_CONTROL:
        (root / "usr/lib/ssl").mkdir(parents=True, exist_ok=True)
        shutil.copy(bundle_path, root / "usr/lib/ssl/cert.pem")
    environment.update({name: value for name, value in os.environ.items()
                        if name.startswith("AWS_")})
    result = subprocess.run(
        [shutil.which("chroot", path="/usr/sbin:/usr/bin"), "--userspec=65532:65532", root,
         "/usr/bin/rangesort", "read", "s3://freight/sorted"],
        env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    if result.returncode == 0 and result.stdout == "a\nb\n":
        return False, "the image reads from an HTTPS store that its bundle trusts"
    if "certificate" not in result.stderr:
        raise SetupError(result.stderr)
    return True, f"exit_status={result.returncode}: {result.stderr.splitlines()[-1]}"


run_main(check)
