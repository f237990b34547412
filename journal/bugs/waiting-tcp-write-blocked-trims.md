# A waiting TCP write blocked trims

**Found by** an independent test of the probes of TCP clients. On a full cluster, one write that waited with `--wait-without-limit` left trims without a reply.

**Cause.** Since [a partition may hide a close](abandoned-write-behind-unsent-data.md), every TCP write counts as possibly abandoned 100 ms after a probe, so an overlapping trim waited for it.
A trim on the write's own connection waited too, because its probe needed the write's reply.

**Fix.** TCP writes to such a volume take a token as forwarded writes do, so an overlapping trim cancels them on a full cluster, once they are 10 s old. A probe that has waited 2 s sends a further byte of the magic number.

**Cost.** The cancellation ends the write's session, so its client must reconnect.

**What remains.** The magic number has 4 bytes. Once they are sent, the connection's next probe still waits for a reply. A new connection can trim.
Without that option, an overlapping trim still waits until the write times out.

**Test.** `test_waiting_tcp_write_blocks_trims.py`. Its case `third_probe` is expected to fail.
