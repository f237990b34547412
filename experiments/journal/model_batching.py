"""Simulates when one journal seals and acknowledges batches, if appends have log-normal delays. Times are in ms.

It prints the median and p99 of writes, and the batches and KiB per write. See journal/design/pipelined-batches.md.
"""

import heapq
import itertools
import math
import random
from collections.abc import Callable
from dataclasses import dataclass

COMMIT_INTERVAL = 2
MIN_COMPLETION_DELAY = 0.5


@dataclass(frozen=True)
class Policy:
    is_pipelined: bool = False  # A batch waits at most COMMIT_INTERVAL for the one in flight.
    is_dense_low_rate: bool = False  # Dense batches are coded 3+9 too.
    is_always_low_rate: bool = False  # Also after late slices, with a marker MIN_COMPLETION_DELAY after the quorum.


@dataclass
class Batch:
    arrival_times: list[float]
    seal_time: float
    quorum_end: int
    needs_marker: bool
    is_marker_requested: bool
    has_quorum: bool = False
    completion_deadline: float = 0


class Journal:
    def __init__(self, policy: Policy, median_delay: float, sigma: float) -> None:
        self.policy, self.median_delay, self.sigma = policy, median_delay, sigma
        self.random = random.Random(1)
        self.events: list[tuple[float, int, Callable[[], None]]] = []
        self.event_numbers = itertools.count()
        self.batches: list[Batch] = []
        self.waiting_writes: list[tuple[float, int]] = []  # Arrival times and KiB.
        self.reply_times = [0.0] * 12  # Each member answers in order.
        self.latencies: list[float] = []
        self.now, self.deferred_seal_time, self.mean_quorum_latency, self.sent_kib = 0.0, -math.inf, 5.0, 0.0
        self.quorum_end = self.marked_end = self.first_unacknowledged = self.queued_batch_count = 0
        self.is_marker_due, self.is_completion_timely = False, True

    def schedule_event(self, time: float, action: Callable[[], None]) -> None:
        heapq.heappush(self.events, (time, next(self.event_numbers), action))

    def get_seal_time(self) -> float:
        in_flight_count = len(self.batches) - self.quorum_end
        if not (self.waiting_writes or self.is_marker_due) or in_flight_count >= 4:
            return math.inf
        if in_flight_count == 0 or not self.batches[-1].arrival_times:
            return self.deferred_seal_time
        return self.batches[-1].seal_time + COMMIT_INTERVAL if self.policy.is_pipelined else math.inf

    def apply_state(self) -> None:
        while self.first_unacknowledged < len(self.batches):
            batch = self.batches[self.first_unacknowledged]
            if self.first_unacknowledged >= (self.marked_end if batch.needs_marker else self.quorum_end):
                break
            self.latencies += [self.now - time for time in batch.arrival_times]
            self.first_unacknowledged += 1
        if (seal_time := self.get_seal_time()) <= self.now:
            self.seal_batch()
        elif seal_time < math.inf:
            self.schedule_event(seal_time, self.apply_state)

    def seal_batch(self) -> None:
        size_kib = sum(size for _, size in self.waiting_writes)
        is_low_rate = (4 < size_kib <= 64 and (self.queued_batch_count < 2 or self.policy.is_dense_low_rate) and
                       (self.is_completion_timely or self.policy.is_always_low_rate))
        index = len(self.batches)
        self.batches.append(Batch([time for time, _ in self.waiting_writes], self.now, self.quorum_end,
                                  needs_marker=size_kib > 4, is_marker_requested=not is_low_rate))
        if self.waiting_writes:
            self.deferred_seal_time = max(self.deferred_seal_time, self.now - 4 * COMMIT_INTERVAL)
            self.deferred_seal_time = min(self.deferred_seal_time, self.now) + COMMIT_INTERVAL
        self.waiting_writes, self.is_marker_due = [], False
        self.sent_kib += size_kib * (12 if size_kib <= 4 else 4 if is_low_rate else 1.5)
        self.reply_times = [max(time, self.now + self.median_delay * self.random.lognormvariate(0, self.sigma))
                            for time in self.reply_times]
        self.schedule_event(sorted(self.reply_times)[9], lambda: self.record_quorum(index))
        self.schedule_event(max(self.reply_times), lambda: self.record_completion(index, is_low_rate))

    def schedule_marker(self, index: int) -> None:
        batch = self.batches[index]
        self.is_marker_due |= batch.needs_marker and batch.is_marker_requested and self.batches[-1].quorum_end <= index

    def record_quorum(self, index: int) -> None:
        batch = self.batches[index]
        batch.has_quorum = True
        self.marked_end = max(self.marked_end, batch.quorum_end)
        self.mean_quorum_latency += (self.now - batch.seal_time - self.mean_quorum_latency) / 16
        delay = 0 if self.policy.is_always_low_rate else min(self.now - batch.seal_time, self.mean_quorum_latency)
        batch.completion_deadline = self.now + max(MIN_COMPLETION_DELAY, delay)
        while self.quorum_end < len(self.batches) and self.batches[self.quorum_end].has_quorum:
            self.schedule_marker(self.quorum_end)
            self.quorum_end += 1
        if not batch.is_marker_requested:
            self.schedule_event(batch.completion_deadline, lambda: self.request_marker_if_late(index))
        self.apply_state()

    def request_marker_if_late(self, index: int) -> None:
        if self.batches[index].needs_marker:
            self.is_completion_timely, self.batches[index].is_marker_requested = False, True
            if self.first_unacknowledged <= index < self.quorum_end:
                self.schedule_marker(index)
            self.apply_state()

    def record_completion(self, index: int, is_low_rate: bool) -> None:
        self.is_completion_timely = self.now <= self.batches[index].completion_deadline
        self.batches[index].needs_marker &= not is_low_rate
        self.apply_state()

    def submit_write(self, writes_per_second: float) -> None:
        self.waiting_writes.append((self.now, self.random.choice((4, 8, 12, 16))))
        if len(self.waiting_writes) == 1:
            self.queued_batch_count = self.queued_batch_count + 1 if self.get_seal_time() > self.now else 0
        self.apply_state()
        self.schedule_event(self.now + self.random.expovariate(writes_per_second / 1000),
                            lambda: self.submit_write(writes_per_second))

    def measure_writes(self, writes_per_second: float) -> str:
        self.submit_write(writes_per_second)
        while len(self.latencies) < 50_000:
            self.now, _, action = heapq.heappop(self.events)
            action()
        latencies, count = sorted(self.latencies), len(self.latencies)
        return (f"{latencies[count // 2]:.1f}, {latencies[count * 99 // 100]:.1f}; "
                f"{len(self.batches) / count:.2f}, {self.sent_kib / count:.0f}")


def main() -> None:
    for median_delay, sigma, rate in ((0.15, 0.4, 750), (1.2, 0.75, 200), (1.2, 0.75, 750), (1.2, 0.75, 4000)):
        print(f"median_delay={median_delay} sigma={sigma} writes_per_second={rate}")
        for policy in (Policy(), Policy(True), Policy(False, True), Policy(True, True), Policy(True, True, True)):
            print(f"  {Journal(policy, median_delay, sigma).measure_writes(rate):24} {policy}")


if __name__ == "__main__":
    main()
