"""Self-describing, incompressible data. A unit is a 4 KiB block, or a sector in the volume that tests small writes.

A unit holds the ID of its write and its own index, followed by a hash of both. Its value is that ID.
"""

import hashlib
import itertools
import struct

ZERO = 0
CORRUPT = -1  # Torn, damaged, or from another address.
HEADER = struct.Struct("<QQ")


def encode_unit(write_id, unit_index, unit_bytes):
    header = HEADER.pack(write_id, unit_index)
    return header + hashlib.shake_128(header).digest(unit_bytes - HEADER.size)


def encode_units(write_id, first, count, unit_bytes):
    return b"".join(encode_unit(write_id, index, unit_bytes) for index in range(first, first + count))


def decode_unit(unit, unit_index):
    write_id, _ = HEADER.unpack_from(unit)
    expected = encode_unit(write_id, unit_index, len(unit)) if write_id else bytes(len(unit))
    return write_id if unit == expected else CORRUPT


def decode_units(data, first, unit_bytes):
    """Returns the values as runs of [value, unit count]."""
    values = (decode_unit(data[offset:offset + unit_bytes], first + offset // unit_bytes)
              for offset in range(0, len(data), unit_bytes))
    return [[value, len(list(run))] for value, run in itertools.groupby(values)]
