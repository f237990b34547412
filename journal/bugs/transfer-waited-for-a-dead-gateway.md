# `send` and `receive` waited for ever after their gateway's machine lost power

Found by independent model-run tests, with a gateway whose port was blocked while it was killed. Both commands still waited 100 s after its return.

A client that awaits replies sends nothing, so it never gets a reset. libnbd sets no keepalive, and every wait had no timeout.

The connection now has TCP keepalive and a peer timeout of 60 s from before its handshake. A paused gateway's kernel still answers probes, so each wait also ends after 10 minutes without a byte. That is long because
a request may wait for an I/O limit. The handshake, block status and disconnect used blocking calls, and now use the same wait.

Test: `test_receiver_probes_a_silent_gateway`. No test waits for the 10 minutes.
