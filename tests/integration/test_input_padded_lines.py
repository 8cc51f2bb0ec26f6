"""Lines with NUL-padded or binary fields are checked like other lines."""

import numpy as np
import pytest

from support.inputs import InputTree
from support.records import make_records


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    return InputTree(cluster)


def make_lines(line_count, terminator=b"\n", field=b"AMS\0\0\0\0\0"):
    return [(b"%010d" % (index * 7919 % 10007) + field).ljust(99, b"x") + terminator
            for index in range(line_count)]


def write_lines(tree, lines):
    tree.write_records("input/a.dat", np.frombuffer(b"".join(lines), np.uint8).reshape(-1, 100))


@pytest.mark.parametrize("field", [b"AMS\0\0\0\0\0", b"\0\1\n\2"])
def test_lines_of_another_size_are_refused(tree, field):
    write_lines(tree, make_lines(1000, b"\r\n", field))
    tree.check_refusal(["input"], "a.dat", "not record_size=100")
    tree.sort(["input"], "output", ["input/a.dat"], ("--record-terminator", "none"))


@pytest.mark.parametrize("line_index", [0, 5, 3000])
def test_short_line_among_padded_lines_fails_the_job(tree, line_index):
    lines = make_lines(4000)
    lines[line_index] = lines[line_index][1:]
    lines[line_index + 100] = b"0" + lines[line_index + 100]
    write_lines(tree, lines)
    result = tree.submit(tree.create_job(["input"]), expected_status=None)
    assert result.returncode in (1, 2)
    assert f"line {line_index + 1} has 99 bytes" in result.stderr


@pytest.mark.parametrize("terminator, field", [(b"\n", b"AMS\0\0\0\0\0"), (b"x", b"\0\0\0\n"),
                                               (b"\n", b"\0\0\0\n"), (b"\n", b"\0\1\n\2")])
def test_aligned_records_with_line_feeds_are_sorted(tree, terminator, field):
    write_lines(tree, make_lines(1000, terminator, field))
    tree.sort(["input"], "output", ["input/a.dat"])


@pytest.mark.parametrize("field", [b"\0\0\0\n", b"\n\0\0\0"])
def test_padded_lines_whose_integer_field_is_10_only_after_the_head_are_sorted(tree, field):
    write_lines(tree, make_lines(1000, field=bytes(4)) + make_lines(1000, field=field))
    tree.sort(["input"], "output", ["input/a.dat"])


def test_records_whose_last_integer_is_mostly_10_are_sorted(tree):
    write_lines(tree, [line[:96] + (10 if index % 50 else 40).to_bytes(4, "big")
                       for index, line in enumerate(make_lines(1000))])
    tree.sort(["input"], "output", ["input/a.dat"])


def test_consecutive_integers_are_sorted(tree):
    write_lines(tree, [np.arange(75_000, dtype="<u4").tobytes()])
    tree.sort(["input"], "output", ["input/a.dat"])


def test_padded_lines_of_half_the_record_size_are_refused(tree):
    write_lines(tree, [line[:49] + b"\n" for line in make_lines(2000)])
    tree.check_refusal(["input"], "a.dat", "pass --record-size 50")


def test_lines_of_another_size_that_are_mostly_binary_are_refused(tree):
    generator = np.random.default_rng(1)
    write_lines(tree, [(b"\1\1" + generator.bytes(24)).ljust(100, b"\0") + b"\n"
                       for _ in range(1000)])
    tree.check_refusal(["input"], "a.dat", "not record_size=100")


def test_lines_of_two_records_with_a_padded_last_field_are_refused(tree):
    write_lines(tree, [line[:20].ljust(199, b"\0") + b"\n" for line in make_lines(1000)])
    tree.check_refusal(["input"], "a.dat", "pass --record-size 200")


def make_irregular_lines(kind):
    lines = make_lines(900)
    sizes = np.random.default_rng(1).permutation(900) % 9
    if kind == "mixed_terminators":
        return [line[:-1] + b"\r\n" if size % 3 else line for size, line in zip(sizes, lines)]
    if kind == "binary_field":
        return [(b"%010dAMS\0\1\2" % index).ljust(95 + index % 9, b"x") + b"\n"
                for index in range(900)]
    if kind == "variable_last_field":
        return [line[:-1].ljust(103, b"x")[:95 + index % 9] + b"\n"
                for index, line in enumerate(lines)]
    return [b"P" * size + line[:95] + b"\n" for size, line in zip(sizes, lines)]


@pytest.mark.parametrize("kind", ["mixed_terminators", "variable_last_field",
                                  "variable_first_field", "binary_field"])
def test_padded_lines_of_irregular_sizes_are_refused(tree, kind):
    write_lines(tree, make_irregular_lines(kind))
    tree.check_refusal(["input"], "a.dat", "not record_size=100")
    tree.sort(["input"], "output", ["input/a.dat"], ("--record-terminator", "none"))


@pytest.mark.parametrize("last_field", [b"", b"\0\0\0\n", b"\n"])
def test_records_with_line_feeds_in_a_padded_text_field_are_sorted(tree, last_field):
    generator = np.random.default_rng(1)

    def make_address():
        return b"\n".join(b"a" * size for size in generator.integers(1, 20, 3))

    write_lines(tree, [(b"%d" % index).ljust(10, b"\0")
                       + make_address().ljust(90 - len(last_field), b"\0") + last_field
                       for index in range(1000)])
    tree.sort(["input"], "output", ["input/a.dat"])


def test_padded_records_with_several_line_ends_at_constant_offsets_are_sorted(tree):
    write_lines(tree, [b"1Z%018d\r\n" % index + (b"Lane".ljust(24, b"\0") + b"\r\n") * 3
                       for index in range(1000)])
    tree.sort(["input"], "output", ["input/a.dat"])


def test_misaligned_lines_of_many_padded_fields_are_refused(tree):
    generator = np.random.default_rng(1)
    content = b"".join(
        b"".join((b"A" * generator.integers(1, 8)).ljust(8, b"\0") for _ in range(12))
        + b"7" * (8 * generator.integers(1, 3) - 1) + b"\n" for _ in range(1000))
    tree.storage.write_file("input/a.dat", content[:20 * 4096])
    result = tree.cluster.run_command(
        "submit", *tree.cluster.get_coordinator_option(), "--input", tree.get_url("input"),
        "--output", tree.get_url("output"), "--record-size", 4096, "--key", "0:20",
        expected_status=2)
    assert "lines" in result.stderr


def test_padded_records_of_several_tagged_lines_are_sorted(tree):
    generator = np.random.default_rng(1)

    def make_record(index):
        lines = [tag.ljust(8, b"\0") + b"x" * generator.integers(1, 25) + b"\n"
                 for tag in (b"NAME", b"STREET", b"CITY", b"NOTE", b"GATE", b"DEPOT")]
        return (b"%020d" % index + b"".join(lines)).ljust(256, b"\0")

    tree.storage.write_file("input/a.dat", b"".join(map(make_record, range(20))))
    tree.cluster.run_client("submit", "--input", tree.get_url("input"), "--output",
                            tree.get_url("output"), "--record-size", 256, "--key", "0:20")


@pytest.mark.parametrize("prefix, size_bytes", [(b"", 96), (b"\0\x68\0\0", 100)],
                         ids=["other_size", "length_prefix"])
def test_binary_records_of_another_period_are_refused(tree, prefix, size_bytes):
    write_lines(tree, [prefix + bytes(record[:size_bytes]) for record in make_records(1000)])
    tree.check_refusal(["input"], f"period_bytes={len(prefix) + size_bytes}, not record_size=100",
                       "--include")
    tree.sort(["input"], "output", ["input/a.dat"], ("--include", "a.dat"))
