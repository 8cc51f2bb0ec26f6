"""An empty object `b.dat` hides `b.dat/part-0.dat` on MinIO, and the job succeeds without it.

The control has no such object.
"""

from common import IS_CONTROL, SetupError
from harness import run_check
from workspace import KEY_OPTIONS, LOCAL_OPTIONS, make_records


def check(workspace):
    client = workspace.start_store()
    listed, hidden = make_records(1), make_records(2)
    client.put_object(Bucket="freight", Key="in/a.dat", Body=b"".join(listed))
    client.put_object(Bucket="freight", Key="in/b.dat/part-0.dat", Body=b"".join(hidden))
    if not IS_CONTROL:
        client.put_object(Bucket="freight", Key="in/b.dat", Body=b"")
    client.head_object(Bucket="freight", Key="in/b.dat/part-0.dat")

    result = workspace.run_command("sort", "--input", "s3://freight/in/", "--output", "sorted",
                                   *KEY_OPTIONS, *LOCAL_OPTIONS,
                                   expected_status=None)
    if result.returncode != 0:
        if IS_CONTROL or "b.dat" not in result.stderr:
            raise SetupError(f"unrelated failure: {result.stderr[-400:]}")
        return False, f"refused with exit_status={result.returncode}"
    records = workspace.read_records("sorted")
    return records != sorted(listed + hidden), (
        f"exit_status=0 record_count={len(records)} of {len(listed + hidden)}; "
        f"mentions_object={'b.dat' in result.stderr}")


run_check(check)
