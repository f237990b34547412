"""Decrypts the chunks in a disk file of a local cluster, as docs/formats/{keys,chunk}.md describe it."""

import hmac
import re
import struct
from pathlib import Path

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.keywrap import aes_key_unwrap

from bench.local_cluster import BLOCK_BYTES
from disk_catalog import SECTOR_BYTES, STORED_BLOCK_BYTES, read_fragment_records

DATA_FRAGMENT_COUNT = 8
WRAPPED_KEY_BYTES = 40
# In an encoded WrappedDataKey, the two IDs and the cluster ID's tag precede the size of the cluster ID.
CLUSTER_ID_SIZE_OFFSET = 11


def derive_secret(parent, context):
    return hmac.digest(parent, context, "sha256")


def read_data_key(cluster_directory):
    """Requires that the cluster key has never changed."""
    text = "".join(path.read_text() for path in cluster_directory.glob("*/data-keys"))
    wrapping_key, wrapped = (bytes.fromhex(re.search(rf"^{kind} (\w+)", text, re.M)[1])
                             for kind in ("wrapping-key", "data-key"))
    cluster_id = wrapped[CLUSTER_ID_SIZE_OFFSET + 1:][:wrapped[CLUSTER_ID_SIZE_OFFSET]]
    return aes_key_unwrap(derive_secret(wrapping_key, b"strew key wrap v1:" + cluster_id), wrapped[-WRAPPED_KEY_BYTES:])


def read_decrypted_disk(disk_path):
    """Returns the content of the file, with the plaintext of its data fragments at the offsets of their ciphertext."""
    disk_path = Path(disk_path)
    data_key = read_data_key(disk_path.parents[1])
    key = algorithms.AES(b"".join(derive_secret(data_key, b"strew chunk xts %s key v1" % name)
                                  for name in (b"block", b"tweak")))
    content = bytearray(disk_path.read_bytes())
    for (chunk_id, fragment_index), fragment in read_fragment_records(disk_path).items():
        if fragment_index >= DATA_FRAGMENT_COUNT or fragment.format_version < 3:
            continue
        _, volume, epoch, sequence = struct.unpack("<4I", chunk_id)
        spans = [slice(first * SECTOR_BYTES, (first + count) * SECTOR_BYTES) for first, count in fragment.extents]
        stored = bytearray().join(content[span] for span in spans)
        for index in range(fragment.block_count):
            tweak = struct.pack("<4I", sequence, epoch, volume, fragment_index * fragment.block_count + index)
            block = slice(index * STORED_BLOCK_BYTES[3], index * STORED_BLOCK_BYTES[3] + BLOCK_BYTES)
            stored[block] = Cipher(key, modes.XTS(tweak)).decryptor().update(stored[block])
        for span in spans:
            content[span], stored = stored[:span.stop - span.start], stored[span.stop - span.start:]
    return content
