"""Takes snapshots of a busy volume, and reads, overwrites, rolls back and deletes generations of their clones."""

import asyncio
import dataclasses
import itertools
import random

from tests.system.acceptance.workload import generate_mixed_requests, run_client

RETAINED_SNAPSHOT_COUNT = 3


class SnapshotWorkload:
    """A command that fails may have taken effect, so no name is used twice."""

    def __init__(self, session, source):
        self._session, self._source = session, source
        self._serials = itertools.count()
        self._snapshots = []

    async def run_cycles(self, is_stopped):
        while not is_stopped():
            self._snapshots.append(await self._create_snapshot(self._source))
            await self._exercise_clone(await self._create_clone(self._source, self._snapshots[-1]))
            if len(self._snapshots) > RETAINED_SNAPSHOT_COUNT:
                snapshot = self._snapshots.pop(random.randrange(RETAINED_SNAPSHOT_COUNT))
                await self._delete_object("volume", (await self._create_clone(self._source, snapshot)).volume)
                await self._delete_object("snapshot", self._source.volume, snapshot)
        for snapshot in self._snapshots:
            await self._create_clone(self._source, snapshot)

    async def run_capture_cycles(self, is_stopped):
        """Only takes and reads snapshots, so often that every fault interrupts some step."""
        while not is_stopped():
            snapshot = await self._create_snapshot(self._source, 0.3)
            await self._delete_object("volume", (await self._create_clone(self._source, snapshot)).volume)
            await self._delete_object("snapshot", self._source.volume, snapshot)

    async def _exercise_clone(self, clone):
        """The load moves between gateways, which hands the volume off."""
        first_gateway, second_gateway = random.sample(list(self._session.gateways), 2)
        _, snapshot = await asyncio.gather(self._apply_load(clone, first_gateway), self._create_snapshot(clone, 1))
        await self._apply_load(clone, second_gateway)
        await self._session.scan_history(clone)
        await self._session.retry_until_true(lambda: self._attempt_rollback(clone.volume, snapshot), "rollback")
        restored = await self._begin_history(f"{clone.name}-restored", clone.volume, snapshot)
        await self._apply_load(restored, first_gateway)
        await self._session.scan_history(restored)
        await self._delete_object("volume", (await self._create_clone(clone, snapshot)).volume)
        await self._delete_object("volume", clone.volume)

    async def _attempt_rollback(self, volume, snapshot):
        is_rolled_back = await self._session.run_command("snapshot", "rollback", volume, snapshot)
        if not is_rolled_back:
            await self._session.fence_stopped_clients(volume)
        return is_rolled_back

    async def _apply_load(self, history, gateway):
        deadline = self._session.get_time() + 2
        await run_client(self._session, history, gateway, generate_mixed_requests(history),
                         lambda: self._session.get_time() > deadline, depth=4)

    async def _create_snapshot(self, history, delay_seconds=0):
        async def attempt():
            name = f"{self._source.name}-snapshot{next(self._serials)}"
            if await self._session.run_command("snapshot", "create", history.volume, name, history=history):
                return name
            await self._delete_object("snapshot", history.volume, name)

        await asyncio.sleep(delay_seconds)
        return await self._session.retry_until_true(attempt, f"a snapshot of {history.name}")

    async def _create_clone(self, history, snapshot):
        async def attempt():
            name = f"{self._source.name}-clone{next(self._serials)}"
            if await self._session.run_command("volume", "clone", history.volume, snapshot, name):
                return name
            await self._delete_object("volume", name)

        name = await self._session.retry_until_true(attempt, f"a clone of {snapshot}")
        return await self._begin_history(name, name, snapshot)

    async def _begin_history(self, name, volume, snapshot):
        """Reads everything before the first write, which gives the checker the snapshot's content."""
        history = dataclasses.replace(self._source, name=name, volume=volume, origin=snapshot)
        await self._session.scan_history(self._session.begin_history(history))
        return history

    async def _delete_object(self, kind, *names):
        async def attempt():
            options = ["--permanent"] if kind == "volume" else []
            if not await self._session.run_command(kind, "delete", *names, *options) and kind == "volume":
                await self._session.fence_stopped_clients(*names)
            entries, _ = await self._session.query_json(kind, "list", *names[:-1])
            return entries is not None and all(entry["name"] != names[-1] for entry in entries)

        await self._session.retry_until_true(attempt, f"the deletion of {kind} {names}")
