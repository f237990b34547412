# Closing NBD clients lost writes and replies

**Found by** independent model-run tests of the clients.

| Effect | Cause | Fix |
|---|---|---|
| A client sent 600 writes and `DISC`, and closed. Up to 490 never took effect. | The first reply that could not be sent dropped all requests, while `DISC` was still unread. | Replies to a closed socket are discarded, and the input is read to its end. Reads are skipped. |
| A reload cut off the reply to a client that had sent `DISC`, and left the client listed. | A closing connection was neither kept nor awaited. | It is kept, and the successor reads `DISC` again. |
| A client that half-closed its unix socket stayed listed until a fence. | Its socket still counted as connected, so the close seemed to be the gateway's. | The end of the input counts as the client's close. |

**Cost.** The buffered writes of a client that was killed now run too, unless another connection has written. It stays listed until they have, which takes longer under an I/O limit.
A TCP client that closes with unread replies resets its connection, which discards what it has not sent yet. No server can finish those writes.

**Test.** `NbdCloseTest.DisconnectFinishesUnreadRequestsOfAClientThatHasGone`, `test_client_that_has_asked_to_disconnect_gets_its_replies` and `test_half_close_leaves_the_client_listed.py`.
