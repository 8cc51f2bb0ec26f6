# Bug 830: array key selects other parcels

State: open

Class: wrong answer

Cause: Keys of a read

Known issue: A binary id from `read_arrays` loses its final NUL bytes. If all its other bytes are 0x20 or above, as `key` it also selects the id that has spaces there.

Found in release 2.0 by the model tester "clients".

## Cause

The default dtype is `S<length>` (`python/rangesort/layout.py`), so NumPy drops final NUL bytes, and every read passes `--pad-hex` (`python/rangesort/output.py`), so the shortened value also matches spaces. Each half is documented; the round trip is wrong. `layout.py` refuses the all-NUL id.

## Fix, in part

A `bytes` value that is empty or has a control byte is no text, so the package pads it with NUL bytes. That covers every id below 0x20202000, and any with a byte below 0x20.

What remains is `b"ABC"`, which is both the binary id 0x41424300 and a text that depots pad in two ways. The package gets the same argument, layout and records in both cases. Matching only NUL bytes would silently lose the records of the documented second use. The dtype `V` would keep the bytes, but breaks comparisons with text in every existing program. `uint-be` and an explicit `dtype` avoid the ambiguity.

## Independent review

The argument is equal in both cases, but the package sees the records. Left to try: raise if a short `bytes` key matches both paddings, as `--unique` does since bug 635, and let `str` mean both. That makes the wrong answer an error.

## Later attempt

Two designs were examined and not built. Raising when a `bytes` key matches both paddings refuses `key=b"P123"` over depots that pad differently, which the manual promises to work. Treating only a `numpy.bytes_` as exact misses `tolist()`, which gives plain `bytes`, and silently finds nothing for a user's own array of text ids in records that are padded with spaces.

## Tests

- `tests/reproductions/clients/bug_830_array_key_selects_other_parcels.py`
- `test_array_key_of_printable_bytes_selects_one_id` in `tests/known_bugs/test_known_readers.py`
