# Closing NBD clients lost writes and replies

**Found by** independent model-run tests of the clients.

| Effect | Cause | Fix |
|---|---|---|
| A client sent 600 writes and `DISC`, and closed. Up to 490 never took effect. | The first reply that could not be sent dropped all requests, while `DISC` was still unread. | Replies to a closed socket are discarded, and the rest of the input is buffered. If it ends with `DISC`, its writes run. |
| A reload cut off the reply to a client that had sent `DISC`, and left the client listed. | A closing connection was neither kept nor awaited. | It is kept, and the successor reads `DISC` again. |
| A client that half-closed its unix socket stayed listed until a fence. | Its socket still counted as connected, so the close seemed to be the gateway's. | The end of the input counts as the client's close. |

The first fix ran the input without looking at its end. An independent test then found a killed client listed for 25 s, while its trims went on at the I/O limit's rate.

**Cost.** A closed socket's input is buffered outside the request memory, up to the kernel's receive buffer.
A TCP client that closes with unread replies resets its connection, which discards what it has not sent yet. No server can finish those writes.

**Test.** `NbdBacklogCloseTest`, `test_client_that_has_asked_to_disconnect_gets_its_replies` and `test_half_close_leaves_the_client_listed.py`.
