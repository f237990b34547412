# Commands with 40,000 volumes, and open API connections

## Open connections

The API closed each connection, so each request cost a TLS handshake, and each command at least two: one for its ping. In a trial of volume creations, 57% of the
leader's samples were in libcrypto.

Boost.Beast was considered for the listener. But the listener's own parts would have stayed: it runs on the project's event loop, and probes a client by sending the first
bytes of the response early. A loop around the existing code was enough. The listener finds the end of each request itself and gives the router exactly those bytes, so a
refused body can never be read as the next request. It closes the connection whenever that end is in doubt.

`DELETE /v1/trash` over HTTPS, 150 requests for each figure, alternately. The cluster and the client shared 2 cores of a host with a load of about 100.

| Connection | Median, ms | CPU of the controller per request, ms |
|---|---|---|
| New for each request | 22.9, 27.7, 27.2 | 8.3, 10.1, 10.0 |
| Reused | 16.1, 15.4, 13.6 | 5.4, 5.4, 4.7 |

The fear was that a reused connection leaves Linux's quick-acknowledgement mode, and that each probe then waits 40 ms. It does not: the two early bytes are two segments.

## Commands

`python3 -m bench.command_latency --disk-mib 256`, on the same 2 cores, without TLS. It has 40,000 volumes, of which one tenant has half. The times include the start of the
process, and are the median and the maximum of 9, in ms. The maxima mostly show the host's other load.

| Command | Median | Maximum |
|---|---|---|
| `status`, for comparison | 55 | 74 |
| `volume show` | 48 | 89 |
| `volume create`, with a quota on 20,000 volumes | 70 | 109 |
| `volume resize`, `assign`, `delete`; `trash restore` | 57 to 76 | 119 to 183 |
| `volume clone` of a volume that is written | 91 | 165 |
| `snapshot create` of one such volume, and of two on different gateways | 87, 88 | 125, 107 |
| `snapshot delete` and `rollback` of a group | 69, 73 | 90, 79 |
| `tenant create`, `limit`, `show`, `delete`; `token create`, `revoke` | 63 to 81 | 90 to 137 |
| `tenant list`, `top`, `df`, `audit list`, `key status` | 52 to 92 | 84 to 140 |
| `volume list --search`, `--tenant` | 104, 87 | 132, 105 |

All but two volumes were empty and detached, so `top` had little to rank.
