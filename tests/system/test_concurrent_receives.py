"""Receives, aborts, clones, snapshots, renames and a client run concurrently, through kills, pauses and elections.

The model: whatever can be read under a volume's own name is one whole snapshot of the source, and the client's writes.
The copy has the content of its newest received snapshot, and every acknowledged write. No other volume changes.
"""

import contextlib
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from bench.local_cluster import BLOCK_BYTES, MIB, open_processes
from support import connect_nbd, run_in_background
from test_second_site import list_snapshot_names, make_command, receive_stream, take_and_send_snapshot
from volume_content import open_volume, read_volume
from volume_io import write_volume

CLIENT_BLOCK = b"c" * BLOCK_BYTES
MAX_START_DELAY_SECONDS = 0.6


class ReceiveModel:
    def __init__(self, cluster, generator):
        self.cluster, self.generator = cluster, generator
        self.contents = []  # Of the source's snapshots day0, day1, ...
        cluster.create_volume("source", 2 * MIB)
        self.full_stream = self.take_snapshot()
        receive_stream(cluster, "copy", self.full_stream)
        self.copy_id = cluster.api.get("/v1/volumes/copy")["id"]
        self.stream = self.take_snapshot()
        cluster.create_volume("copy.receiving.new", MIB)
        write_volume(cluster, "copy.receiving.new", CLIENT_BLOCK)
        self.unrelated_uri = cluster.get_uri("copy.receiving.new", "gateway0")
        self.is_write_acknowledged = False

    def take_snapshot(self):
        day_index = len(self.contents)
        self.contents.append(self.generator.randbytes(2 * MIB + day_index // 2 * BLOCK_BYTES))
        self.cluster.run_command("volume", "resize", "source", "--size", len(self.contents[-1]))
        write_volume(self.cluster, "source", self.contents[-1])
        base_name = f"day{day_index - 1}" if day_index else None
        return take_and_send_snapshot(self.cluster, "source", f"day{day_index}", base_name)

    def assert_whole(self, content):
        is_whole = any(content in (day, CLIENT_BLOCK + day[BLOCK_BYTES:]) for day in self.contents[-2:])
        assert is_whole, "the content is that of no snapshot"

    def run_receiver(self, generator, name, stream):
        """Sends a part of the stream, disturbs the receiver, and sends the rest."""
        command = make_command(self.cluster, "snapshot", "receive", name)
        fault = generator.choice([None, None, "truncate", signal.SIGKILL, signal.SIGSTOP])
        sent_bytes = generator.choice([len(stream), generator.randrange(100, len(stream))])
        with run_in_background(*command, stdin=subprocess.PIPE, bufsize=0) as receiver:
            with contextlib.suppress(BrokenPipeError):
                receiver.stdin.write(stream[:sent_bytes])
                if sent_bytes == len(stream):
                    receiver.stdin.close()
                time.sleep(generator.uniform(0, 0.1))
                if isinstance(fault, signal.Signals):
                    receiver.send_signal(fault)
                    time.sleep(generator.uniform(0, 1))
                    receiver.send_signal(signal.SIGCONT)
                if fault != "truncate" and sent_bytes < len(stream):
                    receiver.stdin.write(stream[sent_bytes:])
            receiver.stdin.close()
            if receiver.wait() == 0:
                self.received_names.add(name)

    def run_client(self, _generator):
        result = self.cluster.try_command("volume", "uri", "copy")
        if result.returncode != 0:
            return
        with contextlib.suppress(nbd.Error):
            handle = connect_nbd(result.stdout.strip())
            self.assert_whole(handle.pread(handle.get_size(), 0))
            handle.pwrite(CLIENT_BLOCK, 0)
            self.is_write_acknowledged = True
            handle.shutdown()

    def run_renames(self, _generator):
        self.cluster.try_command("volume", "rename", "copy", "moved")
        self.cluster.try_command("volume", "rename", "moved", "copy")

    def inject_fault(self, generator):
        name = generator.choice([self.cluster.get_status()["leader"], "gateway0", "gateway1"])
        if generator.random() < 0.5:
            return self.cluster.restart_processes([name])
        with open_processes([name], self.cluster.get_pids) as process:
            process.send_signal(signal.SIGSTOP)
            time.sleep(generator.uniform(0.2, 5))
            process.send_signal(signal.SIGCONT)

    def run_round(self, has_fault):
        def make_actor(*arguments):
            return lambda _generator: self.cluster.try_command(*arguments)

        def receive_increment(generator):
            self.run_receiver(generator, "copy", self.stream)

        def receive_full(generator):
            self.run_receiver(generator, "fresh", self.full_stream)

        def run_actor(actor, seed):
            generator = random.Random(seed)
            time.sleep(generator.uniform(0, MAX_START_DELAY_SECONDS))
            actor(generator)

        optional_actors = [receive_increment, receive_full, receive_full, self.run_client, self.run_renames,
                           make_actor("snapshot", "receive", "copy", "--abort"),
                           make_actor("snapshot", "receive", "fresh", "--abort"),
                           make_actor("volume", "clone", "copy", "clone"),
                           make_actor("snapshot", "create", "copy", "nightly")]
        actors = [receive_increment, *self.generator.sample(optional_actors, 5), *[self.inject_fault] * has_fault]
        self.is_write_acknowledged, self.received_names = False, set()
        with ThreadPoolExecutor(len(actors)) as executor:
            for future in [executor.submit(run_actor, actor, self.generator.random()) for actor in actors]:
                future.result()

    def check_round(self):
        cluster = self.cluster
        cluster.wait_for_health("ok")
        for name in ("copy", "fresh"):
            receive_stream(cluster, name, b"", "--abort")
        ids = {volume["name"]: volume["id"] for volume in cluster.api.get("/v1/volumes")}
        if "moved" in ids:
            cluster.run_command("volume", "rename", "moved", "copy")
            ids["copy"] = ids.pop("moved")
        assert ids.keys() - {"clone", "fresh"} == {"copy", "copy.receiving.new", "source"}
        assert ids["copy"] == self.copy_id

        base_name, new_name = (f"day{len(self.contents) - offset}" for offset in (2, 1))
        snapshot_names = set(list_snapshot_names(cluster, "copy"))
        assert snapshot_names - {"nightly", new_name} == {base_name}
        is_received = new_name in snapshot_names
        assert is_received or "copy" not in self.received_names
        content, expected = read_volume(cluster, "copy"), self.contents[-1 if is_received else -2]
        first_blocks = [CLIENT_BLOCK] if self.is_write_acknowledged else [CLIENT_BLOCK, expected[:BLOCK_BYTES]]
        is_expected = content[:BLOCK_BYTES] in first_blocks and content[BLOCK_BYTES:] == expected[BLOCK_BYTES:]
        assert is_expected, f"{is_received=}, {self.is_write_acknowledged=}"
        if "nightly" in snapshot_names:
            cluster.run_command("volume", "clone", "copy", "nightly", "nightly")
            self.assert_whole(read_volume(cluster, "nightly"))
            cluster.run_command("volume", "delete", "nightly", "--force", "--permanent")
            cluster.run_command("snapshot", "delete", "copy", "nightly")
        if "clone" in ids:
            self.assert_whole(read_volume(cluster, "clone"))
        assert "fresh" in ids or "fresh" not in self.received_names
        if "fresh" in ids:
            assert list_snapshot_names(cluster, "fresh") == ["day0"]
            assert read_volume(cluster, "fresh") == self.contents[0]
        for name in ids.keys() & {"clone", "fresh"}:
            cluster.run_command("volume", "delete", name, "--force", "--permanent")
        assert cluster.get_uri("copy.receiving.new", "gateway0") == self.unrelated_uri
        with open_volume(cluster, "copy.receiving.new") as handle:
            assert handle.pread(BLOCK_BYTES, 0) == CLIENT_BLOCK

        cluster.run_command("snapshot", "rollback", "copy", new_name if is_received else base_name, "--force")
        if is_received:
            assert read_volume(cluster, "copy") == expected
            for name in ("copy", "source"):
                cluster.run_command("snapshot", "delete", name, base_name)
            self.stream = self.take_snapshot()


@pytest.mark.parametrize("round_count, fault_period, seed",
                         [(5, 5, 1), pytest.param(60, 2, 2, marks=pytest.mark.long)])
def test_receives_leave_whole_snapshots_and_acknowledged_writes(start_cluster, round_count, fault_period, seed):
    model = ReceiveModel(start_cluster(gateway_count=2), random.Random(seed))
    for round_number in range(1, round_count + 1):
        model.run_round(has_fault=round_number % fault_period == 0)
        model.check_round()
    assert round_count < 60 or len(model.contents) > 2, "no receive has succeeded"
    # In a few rounds the races may have refused every receive, but they leave nothing that blocks the next one.
    receive_stream(model.cluster, "copy", model.stream)
    model.is_write_acknowledged, model.received_names = False, {"copy"}
    model.check_round()
