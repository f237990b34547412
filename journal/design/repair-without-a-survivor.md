# A Clay repair without one survivor reads 4.5 fragments

## Problem

A rebuild with one stopped machine took 1.4 to 1.7 times as long, and the target is 1.3. A range that contains that machine has 10 survivors. If the missing one was in another group than
the target, as in 8 of 11 cases, the repair read 8 whole fragments instead of 2.75.

## Roofline

The cut-set bound for 10 helpers is 10 / 3 = 3.3 fragments, but this code was constructed for 11. Among N machines, 11 / (N - 1) of the ranges contain the stopped one, and the links must carry:

| Read without one survivor | 24 machines | 100 | 200 |
|---|---|---|---|
| 8, or 4.5 within the group: before | 1.75 | 1.17 | 1.09 |
| **4.5** | **1.30** | **1.07** | **1.04** |
| 3.3: the bound | 1.10 | 1.02 | 1.01 |

These are computed bytes over those of a healthy rebuild, without the stopped machine's own link and the time to notice it.

## Design

A repair decodes the 16 layers whose pivot is the target, from the 8 fragments of the other groups. With 7 of them, it needs the uncoupled symbol of one sibling too, which depends on a symbol of the target.
In the 16 layers whose pivot is that sibling, however, its uncoupled symbol is its stored one. Those layers therefore decode, and give the missing term. So 8 fragments are read in 32 layers, and the two other siblings
in 16, as before: 8 / 2 + 2 / 4 = 4.5. Each further unreadable fragment adds 1.75, up to 8 with three.

The schedule's search already had every step. It had chosen the cheapest sources for each layer by itself, which spread the reads over all layers. It now keeps one set of sources for a whole repair.
No format, kernel or message changes, and a unit test checks the bytes and the count for every target under every loss of up to 4 fragments.

A hedge profits too: the quarters that it has already read are a part of the new plan.

## Measured

`bench.slow_machine --faults frozen --lost-mib 400 --seconds 5 --during 3`: 24 machines of real processes, limited by their emulated links, on a busy host. The two versions ran side by side, and every answer was right.
The later one also has other changes of the repair path, which left the healthy time as it was.

| | 5774243 | With this change |
|---|---|---|
| Healthy, s | 36.0, 36.6, 35.4 | 35.7, 38.5, 37.5 |
| One machine stopped, s | 62.1, 61.2, 64.3 | 45.6, 49.7, 45.5 |
| **Ratio** | 1.73, 1.67, 1.82 | **1.28, 1.29, 1.21** |

## Wrong guess

That the two layers of a pair would have to be solved as one system of 8 equations, with a new kernel. They are triangular.

## Left alone

- Two lost fragments of different groups need 32 layers each, and 48 together, from 10 fragments: 7.5 instead of 8.
- The hedge budget and [the rule for slow senders](slow-senders.md) still charge 8. Both therefore avoid a source later than would pay.
