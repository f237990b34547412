# A rebuild named healthy machines as slow senders

**Found by** [a run on 1,000 real nodes](../measurements/thousand-real-nodes.md), where the rule for [slow senders](../design/slow-senders.md) named 182 machines, some at the median rate. On 200 machines
under an overload of client reads, it named about 15 with causes such as "sends 0.7 MB/s where others send 0.7", on links of over 20 MB/s.

| Cause | Fix |
|---|---|
| The cost model charged 8 bytes per byte for the first avoided survivor of a range, and nothing for further ones. Each costs 1.75 (all patterns were enumerated). So one more machine seemed free once a fifth were avoided. | The cost is linear, and counts the links that are lost. |
| Only the marginal cost mattered, which is 0.8% at 1,000 machines. A cause that moved between machines had them all avoided, together with any that were sorted between them. | Each machine's own rate must pay for all avoided ones. |
| The rate was a moving average over 1 s, tested several times a second on every machine, so one stall sufficed. | It is the mean since the link has been saturated, over about 4 s, plus a margin of one stall of 0.25 s. The reference is the median of the same heartbeats. |
| A window is also full when the receivers are slow, and 4 KB/s of repair enabled the rule. | Repair must be a quarter of the median machine's large payloads. A machine whose probes move twice the median rate is not named. |

**Cost.** None was measured: a slow sender is named 0.5 s sooner, and [the model's rebuild](../design/rebuild-tail.md) with two of them takes 6.1 s instead of 6.5.
The first version asked for a total gain of 1.25 and a margin of 0.4 s, and named neither of them, which took 9.0 s.

**Not changed.** On the 200 machines, probes named some with 20 ms against 2.8. Requiring such probes to last 4 s longer was written and withdrawn: the marks lasted 2 to 100 s and recurred on the same few VMs,
two of which are known to have lost 15 to 20% of their processor time. Those machines were slow.

**Tests.** `SlowSendersTest` and `SlowSenderDetectionTest`. The new rule has not run on separate machines.
