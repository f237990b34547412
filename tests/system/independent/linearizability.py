"""Decides exactly whether the history of each 4 KiB block is linearizable.

A block is a register of 8 sectors that starts as zeros. The search visits calls and returns in time order and keeps
every possible state, which is (block content, the pending operations that have already taken effect).

A failed write is optional. It may take effect at any later time, but not over an acknowledged write that was sent after
the failure. An abandoned write has no such bound, because the client cannot know when its session ends.
"""

import collections
import math

from tests.system.independent.history_file import ABANDONED, READ_KINDS, SECTORS_PER_BLOCK, ZERO_ID

UNOBSERVED_ID = -2
MAX_STATE_COUNT = 500_000
MAX_LISTED_COUNT = 12

# `values` has one write ID per sector, or None for a sector outside the request.
Access = collections.namedtuple("Access", "operation is_read values")


def split_into_blocks(operation):
    """Yields (block_index, values) for each block that `operation` touches."""
    block_index, leading_sector_count = divmod(operation.first_sector, SECTORS_PER_BLOCK)
    partial = (None,) * leading_sector_count
    for sector_count, write_id in operation.runs:
        while sector_count:
            if not partial and sector_count >= SECTORS_PER_BLOCK:
                block_count, sector_count = divmod(sector_count, SECTORS_PER_BLOCK)
                values = (write_id,) * SECTORS_PER_BLOCK
                for index in range(block_index, block_index + block_count):
                    yield index, values
                block_index += block_count
                continue
            taken_count = min(sector_count, SECTORS_PER_BLOCK - len(partial))
            partial += (write_id,) * taken_count
            sector_count -= taken_count
            if len(partial) == SECTORS_PER_BLOCK:
                yield block_index, partial
                block_index, partial = block_index + 1, ()
    if partial:
        yield block_index, partial + (None,) * (SECTORS_PER_BLOCK - len(partial))


def group_by_block(operations):
    accesses_by_block = collections.defaultdict(list)
    for operation in sorted(operations, key=lambda operation: operation.start):
        is_read = operation.kind in READ_KINDS
        if is_read and operation.error:
            continue
        access = None
        for block_index, values in split_into_blocks(operation):
            if access is None or access.values is not values:
                access = Access(operation, is_read, values)
            accesses_by_block[block_index].append(access)
    return accesses_by_block


def matches_content(values, content):
    return values == content or all(value is None or value == stored for value, stored in zip(values, content))


def is_superseded_by(failed_write, write):
    """Whether `failed_write` can no longer take effect once `write` has."""
    failure_time = math.inf if failed_write.operation.error == ABANDONED else failed_write.operation.end
    return (not write.operation.error and failure_time < write.operation.start
            and any(left is not None and right is not None for left, right in zip(failed_write.values, write.values)))


class BlockSearch:
    def __init__(self, accesses):
        self.observed_ids = set().union(*(access.values for access in accesses if access.is_read)) - {None}
        # A failed write that no read has seen explains nothing.
        self.accesses = [access for access in accesses
                         if not access.operation.error or not self.observed_ids.isdisjoint(access.values)]
        self.pending = {}
        self.states = {((ZERO_ID,) * SECTORS_PER_BLOCK, frozenset())}

    def apply_write(self, values, content):
        """Merges all IDs that no read has seen into one, which merges equivalent states."""
        return tuple([stored if value is None else value if value in self.observed_ids else UNOBSERVED_ID
                      for value, stored in zip(values, content)])

    def find_states_after_return(self, returned_index):
        """Returns the states in which `returned_index` has taken effect, or None if the search is too large."""
        reads = [(index, access) for index, access in self.pending.items() if access.is_read]
        writes = [(index, access) for index, access in self.pending.items() if not access.is_read]
        failed_writes = [(index, access) for index, access in writes if access.operation.error]
        results, visited, stack = set(), set(), list(self.states)
        while stack:
            content, applied = stack.pop()
            # A read changes nothing, so it takes effect as soon as it matches.
            applied = applied.union([index for index, read in reads if matches_content(read.values, content)])
            if returned_index in applied:
                results.add((content, applied - {returned_index}))
            elif (content, applied) not in visited:
                visited.add((content, applied))
                if len(visited) > MAX_STATE_COUNT:
                    return None
                for index, write in writes:
                    if index not in applied:
                        superseded = [other for other, failed in failed_writes if is_superseded_by(failed, write)]
                        stack.append((self.apply_write(write.values, content), applied.union([index], superseded)))
        return results

    def retire_failed_writes(self):
        for index, access in list(self.pending.items()):
            if access.operation.error and all(index in applied for _, applied in self.states):
                del self.pending[index]
                self.states = {(content, applied - {index}) for content, applied in self.states}

    def find_violation(self):
        """Returns None, or (the first access that no order explains, the reason)."""
        events = [(access.operation.start, False, index) for index, access in enumerate(self.accesses)]
        events += [(access.operation.end, True, index) for index, access in enumerate(self.accesses)
                   if not access.operation.error]
        for _, is_return, index in sorted(events):
            if not is_return:
                self.pending[index] = self.accesses[index]
                continue
            states = self.find_states_after_return(index)
            if states is None:
                return self.accesses[index], f"undecided: the search exceeded {MAX_STATE_COUNT} states"
            if not states:
                contents = sorted({content for content, _ in self.states})[:3]
                return self.accesses[index], f"not linearizable: the content before it is one of {contents}"
            self.states = states
            del self.pending[index]
            if self.pending:
                self.retire_failed_writes()
        return None


def describe_access(access):
    operation = access.operation
    return (f"{operation.start:.6f}..{operation.end:.6f} {operation.kind} {access.values} "
            f"error={operation.error} first_sector={operation.first_sector} {operation.uri}")


def describe_evidence(accesses, unexplained):
    """Returns `unexplained`, the accesses before it, and the writes whose data it returned."""
    earlier = [access for access in accesses if access.operation.start <= unexplained.operation.end]
    write_ids = set(unexplained.values) - {None, ZERO_ID}
    older, latest = earlier[:-MAX_LISTED_COUNT], earlier[-MAX_LISTED_COUNT:]
    sources = [access for access in older if not access.is_read and not write_ids.isdisjoint(access.values)]
    return "".join(f"\n  {'>' if access is unexplained else ' '} {describe_access(access)}"
                   for access in sources + latest + ([] if unexplained in latest else [unexplained]))


def check_linearizability(operations):
    """Returns one message for each block whose history is not linearizable. `operations` are of one volume."""
    violations = []
    for block_index, accesses in sorted(group_by_block(operations).items()):
        if violation := BlockSearch(accesses).find_violation():
            unexplained, reason = violation
            violations.append(f"P2/P3: block {block_index} of volume {unexplained.operation.volume} is {reason}"
                              + describe_evidence(accesses, unexplained))
    return violations
