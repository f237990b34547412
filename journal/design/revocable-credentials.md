# Tokens, a key ring and gateway keys

## The problem

One key opened the API, etcd and every RPC method, and each of 1,600 hypervisors had it. Changing it meant stopping the cluster.

## Tokens

The leader checks a named token, in the same step that serves the request. A cache in each HTTP server would have spared the leader the requests with bad tokens, but a revocation would then need
a confirmation from every controller. The price is that tokens fail while etcd is outdated, so `recover` needs the key. A route needs `admin` unless it is listed, so a new route is safe by default.

An audit entry is staged with its change. Writing it after the reply would lose it exactly when the leader dies. Refusals are not stored, since any token could then evict the whole list.

## The key ring

| Choice | Rejected | Why |
|---|---|---|
| The operator copies the file | The leader distributes the key | A stolen machine would receive it too. |
| Processes read the file every second | SIGHUP, or a restart | SIGHUP is for a gateway's upgrade, and three rolling restarts of 1,800 processes take a day. |
| A client opens a new connection and lets the old one drain | Closing it, or a new proof inside it | Closing fails calls in flight. A second proof is a new frame type, and keeps the old TLS key. |
| A gateway's certificate comes from the oldest key until it is retired | From the active key | Guests get the new authority only with new credentials. |
| The API's certificate comes from the active key | From the oldest, as first built | After `key retire`, the operator's own commands no longer trusted the controllers that had yet to get the file. |
| A credential's ID names its key | The gateway tries both | TLS takes one pre-shared key per identity. A 16-bit tag would mistake one in 65,536 older IDs, about one guest in a large cluster, so it has 32 bits. |

A process ignores a file with none of its keys. Otherwise copying a new key a minute too early, in the stopped-cluster procedure, would cut every machine off.

## Gateway keys

A gateway key is an HMAC of its ID, so nodes store nothing per gateway except revocations. The hard case is forwarding between two gateways, neither of which can derive the other's key.

| Option | Verdict |
|---|---|
| One key that all gateways share for forwarding | A revoked gateway keeps it, and forwards to any volume. |
| Certificates | A signature in every handshake of a cold start, and a second handshake to maintain. |
| A pair key from the leader | No forwarding to a new peer in a control outage. |
| **A pair key from any node** | Chosen. It costs one round trip per connection between gateways. |

The first draft checked only what a gateway key may call. But a client also accepted that key from a server, so a hypervisor with a controller's address could have told nodes
to erase their disks. A second list says what a gateway key may serve.

A gateway key does not confine a gateway to its volumes: a takeover reads another gateway's journal, a clone reads its parent, and the leader hands detached volumes to anyone. Nor is it bound to the gateway's name.
