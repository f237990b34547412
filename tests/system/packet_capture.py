"""Parses consecutive Ethernet frames with IPv4 packets. docs/formats/rpc.md has the layout of the RPC streams."""

import collections
import socket
import struct

ETHERNET_HEADER_BYTES = 14
RPC_MAGIC = b"STREWRPC"
GREETING_AND_PROOF_BYTES = 64
TLS_CHANGE_CIPHER_SPEC, TLS_HANDSHAKE, TLS_APPLICATION_DATA, INTEGRITY_ONLY_RECORD = 0x14, 0x16, 0x17, 0xe0
RECORD_HEADER_BYTES = 5
TAG_BYTES = 16


def list_tcp_segments(frames):
    """Yields (source address, source port, destination address, destination port), the sequence and the payload."""
    offset = ETHERNET_HEADER_BYTES
    while offset + 20 <= len(frames):
        packet = frames[offset:offset + struct.unpack_from(">H", frames, offset + 2)[0]]
        offset += len(packet) + ETHERNET_HEADER_BYTES
        segment = packet[4 * (packet[0] & 15):]
        if packet[9] == socket.IPPROTO_TCP and len(segment) >= 20:
            source_port, destination_port, sequence = struct.unpack_from(">HHI", segment)
            yield (packet[12:16], source_port, packet[16:20], destination_port), sequence, \
                segment[4 * (segment[12] >> 4):]


def reassemble_rpc_streams(frames):
    """Maps each direction of each RPC connection to its bytes, up to the first segment that the capture dropped."""
    streams, first_sequences = collections.defaultdict(bytearray), {}
    for endpoints, sequence, payload in list_tcp_segments(frames):
        if payload.startswith(RPC_MAGIC):
            first_sequences.setdefault(endpoints, sequence)
        if endpoints in first_sequences and (sequence - first_sequences[endpoints]) % 2**32 == len(streams[endpoints]):
            streams[endpoints] += payload
    return streams


def list_record_types(stream):
    """Asserts that a TLS handshake and then only protected records follow the greeting and the proof."""
    record_types, offset = [], GREETING_AND_PROOF_BYTES
    while offset + RECORD_HEADER_BYTES <= len(stream):
        header = stream[offset:offset + RECORD_HEADER_BYTES]
        if not record_types:
            allowed_types = {TLS_HANDSHAKE}
        elif TLS_APPLICATION_DATA in record_types:
            allowed_types = {TLS_APPLICATION_DATA, INTEGRITY_ONLY_RECORD}
        else:
            allowed_types = {TLS_CHANGE_CIPHER_SPEC, TLS_APPLICATION_DATA}
        assert header[0] in allowed_types, f"offset {offset} of an RPC stream has {header.hex()}, not a TLS record"
        record_types.append(header[0])
        is_integrity_only = header[0] == INTEGRITY_ONLY_RECORD
        offset += RECORD_HEADER_BYTES + (TAG_BYTES + int.from_bytes(header[1:]) if is_integrity_only
                                         else int.from_bytes(header[3:]))
    return record_types
