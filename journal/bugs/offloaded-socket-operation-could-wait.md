# An offloaded socket operation could wait for its peer

**Found by** a [reading of Linux 6.1's io_uring](external-assumptions.md#io_uring). A worker may repeat a send or receive in blocking mode, and a cancellation can miss an operation whose poll is not armed yet.
A stalled client would then hold a copy thread, or keep a closed socket open.

**Fix.** An offloaded operation has `MSG_DONTWAIT`. After `EAGAIN` the event loop repeats it without a worker.

**Cost.** One further submission when the socket is full or empty. The speed was not measured.

**Test.** Neither race was reproduced: 72,000 cancelled receives closed their sockets without the fix too. `SocketTest.*Offloaded*` only guards the new path.
