# A takeover undid an overwrite of an undecided block

**Found by** an independent test of takeovers, with process crashes alone. Blocks were undecided, a client overwrote them, a snapshot flushed
them, and the gateway crashed again with 5 other nodes. Reads then gave the older write at health `ok`, or EIO for good.

**Cause.** The root still listed the blocks, and only the replay of the overwrite removes them. Replay skipped that record, because its
payload was unknown. The flush after it is a rewrite: it ended the new undecided entry, and not the old one.

**Fix.** Whether a write happened and what it wrote are separate facts. Recovery now marks the records that may still be discarded as
*tentative*. Every other write ends the older entries of its blocks, also if its payload is undecided or lost. The lost case had the same bug.

## The design

The alternative was to remove the state: a volume with undecided blocks changes nothing until the decision. It was not taken. Stored roots
with entries must work anyway, a client's repeated write could no longer end a possible loss, and one silent machine would stop every volume
of a journal. The rules are now:

1. A block's content is the kept write of its newest entry that has one, or else what the memtable and the index have.
2. A write that is not a rewrite ends all entries of its blocks, unless it is tentative and unknown.
3. An unknown record makes its blocks undecided, except for a [tentative rewrite](resolved-write-was-ignored-as-a-rewrite.md) of known content.
4. A journal is kept while [any root that can be loaded](tentative-trim-deleted-a-needed-journal.md) refers to it.
5. A root with entries is [never copied](snapshot-copied-undecided-blocks.md).

## What the seeded test added

`UndecidedHistoryTest.ReadsMatchAPlainMap` runs the real replay, resolver and report against a plain map. Flushes, carry-forwards and roots
are generated as records by the test. I had argued on paper that the five rules suffice, and a seed refuted that. The window was: a
carry-forward of the earlier content, a known tentative write, and an unknown tentative write, all to one block. The adoption applied the second,
which ended the older entry. The decision kept only the first, so the resolver restored content from before that entry.

| Option | Verdict |
|---|---|
| Keep the older entry | Wrong if the known write is a trim that is kept: the resolver cannot repeat a mapping, so the older write would win. |
| Store for each block from which batch on its records count | Exact, but a new format for a state that needs two crashes and two writes in flight to one undecided block. |
| **Do not adopt such a volume** (`is_resolvable`) | Built. It is readable, and becomes writable with the decision. |

With it, 100,000 seeds pass, and the test runs 10,000. With this bug or the early release of a journal put back, it failed within 100 seeds. It missed the
ignored rewrite until each history drew its own mix of steps, and then found it at seed 6627.

**Cost.** That corner. **Tests:** the one above, `LostOverwriteEndsAnOlderEntry`, and the two reproductions in `tests/system/defects`.
