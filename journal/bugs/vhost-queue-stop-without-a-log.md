# One vhost-user client crashed the gateway

**Found by** an independent test of clients. It enabled logging without a log while requests ran, and then stopped and started the queue. QEMU 7.2 was not seen to do so.

**Cause.** The gateway took that for a [reconnect during a migration](vhost-source-replayed-old-writes.md), and suspended the device. A suspended queue stops without a drain, so its running requests outlived it.

**Fix.** A device is suspended only while no request runs. It has no cost.

**Test.** `test_vhost_queue_stop_without_a_log_crashes_the_gateway.py`.
