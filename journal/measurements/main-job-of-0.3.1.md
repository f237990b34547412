# The main job after the fixes of 0.3.1

Each series alternated two commits on one otherwise idle VM with 32 AMD EPYC cores, whose memory had been written once. Each commit ran its own scripts, with one failure. No run had a client error, a wrong read or a damaged chunk.
A cell has the projected seconds, and the worst second's p99 of reads and writes in ms. Runs are in order.

| Series | 0.3.0 (c5f1590) | The fixes |
|---|---|---|
| `full-rate`, with the correctness fixes alone (3c65a8cc) | 418, 12.0/18.4; 384, 6.8/9.5; 370, 8.7/13.1 | 391, 9.5/13.6; 350, 6.7/9.7; 392, 12.5/17.9 |
| `full-rate`, with the changes for latency (ba01058a) | 367, 6.3/9.7; 368, 8.7/12.0; 347, 6.1/8.7 | 432, **3.7/6.3**; 454, **4.7/7.2**; 432, **4.9/7.3** |
| `small --no-tls`, first failure, in the same runs | 492, 20.5/52.2; 485, 17.9/50.2; 494, 21.0/54.3 | 537, 5.8/10.5; 504, **5.2/9.5**; 524, 5.1/10.0 |

- **The correctness fixes cost no measurable rebuild time,** and 3.6% more processor time over a whole run.
- **`full-rate` is under 10 ms in all three runs, and its median time is 18% longer.** 0.3.0 was under 10 ms in 3 of its 6 runs. So on a quiet host, 0.3.0 gives a better time that counts, and the new code gives it more reliably.
  With a prototype on a disturbed host, [only one of three runs](../design/idle-bulk-threads.md#results) met the limit.
- `quarter-rate` did not run beside 0.3.0. That entry has its three runs, all under 10 ms.

## What stands in the way

- **"No slower", and 176 s.** 10.5 to 10.8 of the 32 cores are idle, against 7.2 to 9.7 before. The idle priority binds each bulk thread to one core, which alone cost 8 to 17%. A placement that keeps the priority and uses those cores is the next step.
  The processor cost per piece was not reduced.
- **`small`.** Its writes are at the limit, with 9.5 to 10.5 ms. Half of that is the p99 of 5.1 ms that they have before the fault.
