"""With one tagged --shard-version, a read of one night shards differently from a read of the root.

A night that is newer than the tag is refused. --control selects all nights with a glob.
"""

from common import IS_CONTROL
from harness import format_night, generate_records, run_scenario
from workspace import RECORD_SIZE

SHARD_COUNT = 8


def compare_shards(dataset):
    def write_night(night_number):
        # Parcel ids rise from night to night, as serial numbers do.
        dataset.write_file(night_number, "depot-1.dat.gz", [
            b"1Z%018d" % (int(record[2:20]) + night_number * 200_000) + record[20:]
            for record in generate_records(night_number, 20_000)])
        dataset.run_sync(expected_status=0)

    def read_shard_indexes(*arguments):
        indexes = {}
        for index in range(SHARD_COUNT):
            result = dataset.run_command("read", dataset.root, "--as-of", "billing",
                                         "--shard-version", "shards", "--shard",
                                         f"{index}/{SHARD_COUNT}", *arguments)
            if result.returncode != 0:
                return None
            indexes.update((result.stdout[offset:offset + 20], index)
                           for offset in range(0, len(result.stdout), RECORD_SIZE))
        return indexes

    write_night(1)
    write_night(2)
    dataset.run_dataset_command("tag", "shards")
    write_night(3)
    dataset.run_dataset_command("tag", "billing")
    root_indexes = read_shard_indexes()
    old_indexes, new_indexes = (
        read_shard_indexes("--partition", "2027-03-*" if IS_CONTROL else format_night(night_number))
        for night_number in (1, 3))
    moved_count = sum(root_indexes[key] != index for key, index in (old_indexes or {}).items())
    return moved_count > 0, (
        f"moved_count={moved_count} of {len(old_indexes or {})} parcels are in another shard; "
        f"is_newer_night_refused={new_indexes is None}")


run_scenario(compare_shards)
