"""Random I/O and commands on a family of volumes, compared with a copy of each volume and snapshot in memory."""

import collections
import itertools

import nbd

from bench.local_cluster import KIB, MIB, wait_until
from volume_io import open_uri

VOLUME_BYTES = 24 * MIB
MAX_VOLUME_COUNT = MAX_SNAPSHOT_COUNT = 5
WRITE_SIZES = (512, 4 * KIB, 4 * KIB, 30_000, 64 * KIB, 200_000, MIB, 4 * MIB)
# Sequential reads of this size start the read-ahead.
STREAM_READ_BYTES = 64 * KIB


class VolumeModel:
    """One operation runs at a time, and is repeated until it succeeds. So each read has only one correct result."""

    def __init__(self, cluster, generator):
        self.operation_counts = collections.Counter()
        self._cluster, self._random = cluster, generator
        self._addresses = sorted(set(cluster.get_nbd_addresses().values()))
        self._names = (f"name{index}" for index in itertools.count())
        self._trash, self._snapshots = {}, {}
        self._volumes = {"first": bytearray(VOLUME_BYTES)}
        cluster.create_volume("first", VOLUME_BYTES)

    def run_operation(self):
        weights = {self._write_volume: 8, self._read_volume: 4, self._create_snapshots: 2, self._clone_volume: 1,
                   self._flatten_volume: 1, self._delete_volume: 1, self._restore_or_purge_volume: 2,
                   self._read_snapshot: 2, self._clone_snapshot: 1, self._roll_back_volume: 1, self._delete_snapshot: 1}
        [operation] = self._random.choices(list(weights), weights.values())
        # An operation returns False if the state does not allow it.
        if operation(self._random.choice(sorted(self._volumes))) is not False:
            self.operation_counts[operation.__name__.lstrip("_")] += 1

    def verify_all_content(self):
        whole_volume = [(offset, 4 * MIB) for offset in range(0, VOLUME_BYTES, 4 * MIB)]
        for volume, content in self._volumes.items():
            self._compare_content(f"/v1/volumes/{volume}", content, whole_volume)
        for volume, name in self._list_snapshots():
            self._compare_content(f"/v1/snapshots/{volume}/{name}", self._snapshots[volume, name], whole_volume)

    def delete_all_volumes(self):
        for volume in self._volumes:
            self._cluster.run_command("volume", "delete", volume, "--force")
        self._cluster.run_command("trash", "purge", "--all")

    def _run_command(self, *arguments, final_error=None):
        """`final_error` is part of a refusal that is as good as a success, such as that of a repetition."""
        def try_command():
            result = self._cluster.try_command(*arguments)
            print(*arguments, result.stderr.strip())
            return result.returncode == 0 or (final_error and final_error in result.stderr)

        wait_until(try_command, f"{arguments} succeeds", 300)

    def _run_requests(self, resource_path, send_requests):
        export_name = self._cluster.api.get(resource_path, 300)["export_name"]

        def try_requests():
            try:
                with open_uri(f"nbd://{self._random.choice(self._addresses)}/{export_name}") as handle:
                    send_requests(handle)
            except nbd.Error as error:
                print(export_name, error)
                return False
            return True

        wait_until(try_requests, f"the requests to {export_name} succeed", 300)

    def _compare_content(self, resource_path, content, intervals=None):
        if intervals is None:
            start = self._random.randrange(VOLUME_BYTES // MIB) * MIB
            intervals = [(offset, STREAM_READ_BYTES) for offset in range(start, start + MIB, STREAM_READ_BYTES)]
            intervals += [(self._random.randrange(VOLUME_BYTES - size), size) for size in WRITE_SIZES]

        def read_intervals(handle):
            for offset, size_bytes in intervals:
                is_equal = handle.pread(size_bytes, offset) == content[offset:offset + size_bytes]
                assert is_equal, f"{size_bytes} bytes at offset {offset} of {resource_path} are wrong"

        self._run_requests(resource_path, read_intervals)

    def _list_snapshots(self):
        return [key for key in self._snapshots if key[0] in self._volumes]

    def _choose_snapshot(self, volume):
        names = [name for owner, name in self._snapshots if owner == volume]
        return self._random.choice(names) if names else None

    def _write_volume(self, volume):
        writes = collections.deque()
        for size_bytes in self._random.choices(WRITE_SIZES, k=self._random.choice((1, 5, 30))):
            offset = self._random.randrange(VOLUME_BYTES - size_bytes) & -self._random.choice((1, 4 * KIB))
            data = self._random.randbytes(size_bytes) if self._random.random() < 0.85 else None
            writes.append((offset, size_bytes, data))
            self._volumes[volume][offset:offset + size_bytes] = data or bytes(size_bytes)

        def send_writes(handle):
            while writes:
                offset, size_bytes, data = writes[0]
                if data:
                    handle.pwrite(data, offset)
                else:
                    handle.zero(size_bytes, offset)
                writes.popleft()

        self._run_requests(f"/v1/volumes/{volume}", send_writes)

    def _read_volume(self, volume):
        self._compare_content(f"/v1/volumes/{volume}", self._volumes[volume])

    def _create_snapshots(self, volume):
        if len(self._list_snapshots()) >= MAX_SNAPSHOT_COUNT:
            return False
        group, name = sorted({volume, self._random.choice(sorted(self._volumes))}), next(self._names)
        self._run_command("snapshot", "create", ",".join(group), name, final_error="already has a snapshot")
        self._snapshots |= {(member, name): bytes(self._volumes[member]) for member in group}

    def _add_clone(self, source, content):
        if len(self._volumes) >= MAX_VOLUME_COUNT:
            return False
        clone = next(self._names)
        self._run_command("volume", "clone", *source, clone, final_error="already exists")
        self._volumes[clone] = bytearray(content)

    def _clone_volume(self, volume):
        return self._add_clone([volume], self._volumes[volume])

    def _flatten_volume(self, volume):
        if not self._cluster.api.get(f"/v1/volumes/{volume}", 300)["parent_volume"]:
            return False
        self._run_command("volume", "flatten", volume, final_error="has clones")

    def _delete_volume(self, volume):
        if len(self._volumes) == 1:
            return False
        is_permanent = self._random.random() < 0.4
        self._run_command("volume", "delete", volume, "--force", *["--permanent"] * is_permanent,
                          final_error="does not exist")
        content = self._volumes.pop(volume)
        if not is_permanent:
            self._trash[volume] = content

    def _restore_or_purge_volume(self, _):
        if not self._trash:
            return False
        volume, command = self._random.choice(sorted(self._trash)), self._random.choice(("restore", "purge"))
        self._run_command("trash", command, volume, final_error="is not in the trash")
        content = self._trash.pop(volume)
        if command == "restore":
            self._volumes[volume] = content
            self._read_volume(volume)

    def _read_snapshot(self, volume):
        if not (name := self._choose_snapshot(volume)):
            return False
        self._compare_content(f"/v1/snapshots/{volume}/{name}", self._snapshots[volume, name])

    def _clone_snapshot(self, volume):
        if not (name := self._choose_snapshot(volume)):
            return False
        return self._add_clone([volume, name], self._snapshots[volume, name])

    def _roll_back_volume(self, volume):
        if not (name := self._choose_snapshot(volume)):
            return False
        self._run_command("snapshot", "rollback", volume, name, "--force")
        self._volumes[volume] = bytearray(self._snapshots[volume, name])

    def _delete_snapshot(self, volume):
        if not (name := self._choose_snapshot(volume)):
            return False
        self._run_command("snapshot", "delete", volume, name, final_error="has no snapshot")
        del self._snapshots[volume, name]
