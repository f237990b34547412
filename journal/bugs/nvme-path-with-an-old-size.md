# An NVMe path with an old size shrank the disk, or stayed disabled

**Found by** independent model-run tests, with Linux 6.12.

**Symptom.** A rescan through a gateway that was cut off during a resize shrank the device, and disabled the healthy path. With 600 idle routes, a standby path learned a resize after 85 s, and a failover waited as long.

**Cause.** Linux applies the size of the last scanned path, and disables each path with another one. Identify ignored that `refresh_size` had failed. The controller notified forwarding gateways only of changed limits.

**Fix.** Identify returns a path error without a confirmed size, after which Linux keeps its own. Linux does not repeat that scan, so the gateway sends another notice once it can confirm the size.
Each change of a volume is announced to its forwarding gateways.

**Cost.** A resize waits for those calls, up to their timeout if a gateway is cut off.

**Tests.** `NvmeResizeTest`.
