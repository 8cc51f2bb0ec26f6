"""The refusal of fixed-width text whose only fault is at its last line end does not name that
cause.

Correct: all records are sorted, or the refusal mentions the line or its terminator.
--control puts the fault into the third line instead.
"""

import re

from harness import run_script

RECORD_SIZE = 48
LINES = [f"{index * 7919 % 1009:06} meter reading {index}".ljust(RECORD_SIZE - 1).encode() + b"\n"
         for index in range(600)]


def check_behaviour(workspace, is_control):
    content = b"".join(LINES)
    if is_control:
        variants = {
            "short_third_row": content[:2 * RECORD_SIZE + 40] + content[2 * RECORD_SIZE + 41:]}
    else:
        variants = {"unterminated": content.removesuffix(b"\n"), "extra_lf": content + b"\n",
                    "eof_marker": content + bytes([26])}
    causes = {}
    for name, variant in variants.items():
        (workspace.directory / f"{name}.dat").write_bytes(variant)
        result = workspace.run_rangesort("sort", "--input", f"{name}.dat", "--output", name,
                                         "--key", "0:6", "--record-size", RECORD_SIZE, "--workers",
                                         1)
        if result.returncode == 0:
            if workspace.require_success("read", name).stdout != b"".join(sorted(LINES)):
                causes[name] = "the output has other records"
            continue
        cause = result.stderr.decode().rpartition(f"{name}.dat")[2].strip(": \n")
        if not re.search(r"\blines?\b|newline|terminator|\bLF\b|0x1a|Ctrl-Z", cause, re.IGNORECASE):
            causes[name] = " ".join(cause.split())
    if causes:
        return True, (
            f"no line end is mentioned for variants={list(causes)}: {next(iter(causes.values()))}")
    return False, f"variants={list(variants)} are sorted, or refused with their cause"


run_script(check_behaviour)
