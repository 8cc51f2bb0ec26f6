# A parity with which MinIO loses no confirmed object

## Problem

After two outages of different hosts, MinIO answered 404 for confirmed objects and accepted writes
(bugs 578 to 581, and 654). That happened with 3, 5, 7 and 8 servers, and not with 16.

## Measurements

MinIO of 2025-01-20, one drive for each server. Three objects (empty, 100 bytes, 3 MiB) are written in
the first outage, and requested in the second, 15 s after the first servers have returned. One run each.

| Servers | Parity | Mode | Outages | First writes | Listed | GET of a nonempty one | Second write |
|---|---|---|---|---|---|---|---|
| 3 | 1 | capacity | 1, 1 | accepted | yes | **404** | **accepted** |
| 4 | 2 | capacity | 1, 1 | accepted | yes | 200 | accepted |
| 4 | 2 | capacity | 1, 2 | accepted | yes | **404** | refused |
| 5 | 1 | availability | 2, 2 | accepted | **no** | **404** | **accepted** |
| 5 | 1 | capacity | 2, 2 | refused | | | refused |
| 5 | 1 | capacity | 1, 1 | accepted | yes | 503 | accepted |
| 6 | 1 | capacity | 1, 2 | accepted | yes | 503 | refused |
| 7 | 1 | capacity | 1, 3 | accepted | yes | **404** | refused |
| 8 | 2 | availability | 2, 2 | accepted | yes | 200 | accepted |
| 8 | 2 | availability | 3, 3 | accepted | **no** | **404** | **accepted** |
| 8 | 2 | capacity | 2, 2 | accepted | yes | 503 | accepted |
| 8 | 2 | capacity | 2, 3 | accepted | yes | **404** | refused |

The false 404 comes when the object is online on fewer than half of the set's drives. Sixteen servers
had held only because two outages of four leave exactly half.

## Options

1. **Only a lower parity.** The first guess, and wrong. In its default mode, `availability`, MinIO raises
   an object's parity during an outage and writes to any majority, whatever parity is set (rows 4 and 10).
2. **Keep that mode, and state a tolerance of a quarter.** Both outages within it leave everything
   readable (row 9). Nothing enforces it, and beyond it the loss is silent.
3. **`capacity`, with a parity of a quarter.** Chosen. A write misses at most a quarter of the set. While
   writes are accepted, at most another quarter is down, so half of the drives have the object. With more
   down, the store may answer 404, but refuses writes and still lists the object (rows 3, 8 and 12). Sets
   of 4 keep parity 2, since a write needs 3 drives anyway. Sets of 3 would need parity 0, and are refused.
4. **Confirm every 404 by a listing.** A sync and each lease get many, and a listing of a busy store
   takes up to a second. Instead, `Storage::check_not_hidden` is called where a confirmed object must be
   present, and for the one probe that decides whether an output is standalone.

## Cost

An object of the first outage is unreadable (503) in a second one if the two together exceed the parity,
until it is healed; option 2 could read it. Stores of 5 to 15 hosts survive fewer lost disks than with
MinIO's default parity of 2 to 4. With 16 hosts the parity is unchanged, and writes stop when 5 are down,
instead of 8.
