"""Text whose line ends are shifted, or are CR, is not sorted as records."""

import numpy as np

from support.inputs import InputTree

# Longer than the start of a file by which it is classified.
LINES = [b"%020d" % (index * 7919 % 1009) + b"x" * 79 + b"\n" for index in range(2000)]
TEXT = b"".join(LINES)
LONG_LINES = TEXT.replace(b"\n", b"x\n")
MALFORMED_FILES = {
    "header-and-trailer": (b"H" * 49 + b"\n" + TEXT + b"T" * 49 + b"\n", "--header-bytes"),
    "short-first-line": (TEXT[1:-100] + b"x" + LINES[-1], "line 1 has 99 bytes"),
    "header-and-no-final-terminator": (b"H" * 100 + b"\n" + TEXT[:-1], "--header-bytes"),
    "blank-line-and-no-final-terminator": (b"\n" + TEXT[:-1], "line 1 has 1 bytes"),
    "long-header-and-cut-line": (b"H" * 149 + b"\n" + TEXT[:-50], "--header-bytes"),
    "crlf-header-and-cut-line": (
        b"H" * 48 + b"\r\n" + TEXT.replace(b"x\n", b"\r\n")[:-50], "--header-bytes"),
    "short-header-and-cut-line": (b"H" * 49 + b"\n" + TEXT[:-50], "--header-bytes"),
    "byte-order-mark": (b"\xef\xbb\xbf" + TEXT[:-3], "byte-order mark"),
    "carriage-returns": (LONG_LINES.replace(b"\n", b"\r"), "CR alone"),
    "form-feed": (b"\f" + LONG_LINES[1:], "--record-size 101"),
}


def test_shifted_lines_and_carriage_returns_are_refused_with_their_cause(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    for name, (content, expected_text) in MALFORMED_FILES.items():
        assert len(content) % 100 == 0
        tree.storage.write_file(f"{name}/scans.dat", content)
        tree.check_refusal([name], "scans.dat: offset_bytes=0:", expected_text)


def test_text_records_with_a_line_feed_in_a_field_or_a_final_carriage_return_are_sorted(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    contents = [TEXT.replace(b"\n", b"\r"), TEXT.decode().encode("utf-16-le"),
                b"".join(line[:30] + b"\n" + line[30:99] for line in LINES)]
    for index, content in enumerate(contents):
        tree.write_records(f"in/{index}.dat", np.frombuffer(content, np.uint8).reshape(-1, 100))
    tree.sort(["in/[01].dat"], "output", ["in/0.dat", "in/1.dat"])
    # It cannot be told from lines that a short header has shifted.
    tree.check_refusal(["in"], "in/2.dat", "--record-terminator none")
    tree.sort(["in"], "all", list(tree.records), ["--record-terminator", "none"])
