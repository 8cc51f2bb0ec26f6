"""A reader may access only an adopted night on S3, which has got a late output. Needs `mc`.

The control may read the whole dataset.
"""

import json

from common import IS_CONTROL, upload_file
from harness import (FIXED_OPTIONS, LOCAL_OPTIONS, NIGHTS, count_labels, make_records, run_check,
                     run_program, run_sync, start_minio)


def check_behaviour():
    client, night = start_minio(), NIGHTS[0]
    root = "s3://freight/out"
    upload_file(f"in/{night}/a.dat", make_records("first"))
    run_program("sort", "--input", f"in/{night}", "--output", f"{root}/{night}", *FIXED_OPTIONS,
                *LOCAL_OPTIONS)
    run_program("dataset", "init", root)
    upload_file(f"in/{night}/b.dat", make_records("late"))
    run_sync(output_url=root)
    prefix = "*" if IS_CONTROL else f"out/{night}/*"
    upload_file(
        "policy.json",
        json.dumps({
            "Version":
            "2012-10-17", "Statement": [{
                "Effect": "Allow", "Action": ["s3:GetObject"], "Resource":
                [f"arn:aws:s3:::freight/{prefix}"]}, {
                    "Effect": "Allow", "Action": ["s3:ListBucket"], "Resource":
                    ["arn:aws:s3:::freight"], "Condition": {"StringLike": {"s3:prefix":
                                                                           [prefix]}}}]}))
    host = client.meta.endpoint_url.replace("//", "//administrator:administrator@")
    for arguments in ("user add store reader reader-secret",
                      "policy create store night policy.json",
                      "policy attach store night --user reader"):
        run_program("admin", *arguments.split(), program="mc", variables={"MC_HOST_store": host})
    result = run_program(
        "read", f"{root}/{night}", "--strict", statuses=None,
        variables={"AWS_ACCESS_KEY_ID": "reader", "AWS_SECRET_ACCESS_KEY": "reader-secret"})
    labels = count_labels(result.stdout)
    return result.returncode == 0 and "late" not in labels, (
        f"read --strict status={result.returncode}, records={labels}")


run_check(check_behaviour)
