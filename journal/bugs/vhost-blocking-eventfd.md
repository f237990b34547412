# One vhost-user client could hang its gateway

**Found by** an independent test of guests. A client cleared `O_NONBLOCK` on its call eventfd and filled the counter. No volume of that gateway was served again.

**Cause.** The flag belongs to the open file description, which the client shares, and the event loop wrote to the eventfd. The read of the kick event had the same flaw.

**Fix.** The read uses `RWF_NOWAIT`. For the write, the gateway submits an empty AIO read whose completion signals the eventfd, which never blocks.
On a kernel without AIO it polls before it writes, which leaves a short race. The cost for each interrupt was not measured.

**Test.** `test_vhost_client_with_a_blocking_eventfd_stops_the_gateway.py`.
