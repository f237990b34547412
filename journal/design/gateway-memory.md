# A gateway takes huge pages only once it is busy

## Problem

Every gateway made 32 MiB resident for each of its 5 event loops, and 64 MiB ahead of them, as [huge pages](../measurements/stalls.md). An idle one had 228 MB, of which it had allocated 7.
On 253 VMs, gateways had 330 to 440 MB with 85 MB allocated. The user's mean gateway serves 190 requests a second, and gains nothing from those pages.

## Options

| Option | Verdict |
|---|---|
| No thread's first segment is in the heap | [Measured before](thousand-machines.md#the-gateways-memory): the allocator returns those pages, and a busy gateway faults them in again and again. |
| Small pages for the first 256 MiB | Not built. The bulk threads of a busy gateway would never get huge pages. |
| Collapse the used pages when the gateway turns busy | Not built. Each first write to a huge page can take 7 ms, under the lock of the address space. The kernel's own thread does it slowly. |
| **Small pages on demand, until the process has used 3 s of processor time within 5 s** | Chosen. The heap still keeps its pages, so each faults once. A busy gateway then behaves as before. |

A host's cores bound how many of its gateways can be that busy at once. The change is one-way, so a gateway that has been busy keeps its pages.

## Measured

TLS and 4 bulk threads, on 8 cores of a shared host. One run each. Anonymous resident memory of the mean gateway, in MB:

| | Idle | After chunk writes to all nodes | Processor time of the start, s |
|---|---|---|---|
| Before: 100 gateways, 100 nodes | 228 | 233 | 0.88 |
| After: 256 gateways, 80 nodes | 11 | 30 | 0.42 |

Threads and idle processor time were left alone: 7 threads, and 0.5% of a core.

**Cost.** A gateway takes small-page faults for the memory that it first uses before it turns busy. That was not timed.
**Test:** `test_lightly_loaded_gateway_keeps_little_memory_resident`.

## A regression

An independent model-run test let a gateway release a peak of 768 MiB, and then made it busy. It went from 200 to 780 MiB and stayed there, since the prefaulting started at the heap's first segment.
It now starts after the segments of the last release. `test_gateway_that_turns_busy_gets_huge_pages_but_not_its_released_pages` is a long test, because it needs a free core.

`test_memory_of_unread_replies_is_bounded_and_returned` allows 256 MiB above the resident size before its peak. That size fell from 290 to 117 MiB, and the peak takes 2.8 of the 3 s that make a gateway busy.
A busy one ends at 263 to 352 MiB, which left a margin of 21. So the test now allows 160 MiB more if the heap has huge pages, which is less than its baseline had contained.
An independent review accepted that. The long test's first bound of 256 MiB after the release was a wrong guess, since 7 runs left 200 to 284 MiB. It is 384, and the bound that shows the regression is unchanged.
