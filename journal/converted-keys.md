# Float, packed and zoned keys

## Problem

A fixed-width key was a permutation of record bytes with constant masks, on which all fast paths rely. A negative float
needs a mask that depends on its sign, and a decimal has its sign last. Equal values also have several spellings.

## Decision

Each such field has an *ordered form* of its own length (`sort/converted_field.h`). `RecordLayout::normalize_key` and
`KeyWord`'s existing path for words of several pieces substitute it, and `VectorKey` declines such keys. Runs, cuts,
merges and readers needed no change, because they get keys only through those. Maps refuse a malformed decimal as a bad
file. Other keys have one more predictable branch in the paths that were slow already.

| Other option | Why not |
|---|---|
| Carry the records as rows, with a fixed-width decoder | Outputs would lose column frames, `read --format` and NumPy arrays, or need a second manifest form |
| Convert in maps, and back in reducers | Not invertible: signs, zeros and NaNs have several spellings, and records must stay unchanged |
| Accept ASCII zoned decimals too | Their sign conventions differ by compiler, and a guess would give a wrong order |

500 MB in tmpfs with 4 workers took a median of three 0.99 user s by an 8-byte `int-le` (0.91 before), 1.96 s by a
`float-be` and 3.76 s by a `packed` of that length. A key of three scattered fields took 1.04 s (1.08 before). The machine
was busy, and the runs of a case differ by up to 13%.

Python's `open_table` does not seek by such a key. It filters all rows instead.
