# Encryption and access per volume

## The problem

Frames after the RPC handshake were neither encrypted nor signed, the API token and etcd's traffic were in clear, and anyone
who reached an NBD port could open any volume by name. The constraints: the kernel has no kTLS, the simulator must stay
deterministic, the loopback path must not slow down, and attached volumes must work without controllers.

## One socket decorator

| Option | Verdict |
|---|---|
| kTLS after an OpenSSL handshake | Not in the kernel here, so it could not be tested |
| AES-GCM on RPC frames, in place | Would save copies, but is a protocol of our own, and NBD needs real TLS anyway |
| OpenSSL with memory BIOs | One more copy in each direction |
| OpenSSL with a BIO that reads the `StreamReader` and appends to a `BufferChain` | **Chosen.** 300 lines serve RPC and NBD |

A plain connection is never wrapped, so it costs two system calls when it opens and nothing per request. Simulated sockets
report themselves as local, so no seed runs OpenSSL, whose random numbers cannot be seeded through the runtime. Unit tests do
run `TlsSocket` over simulated sockets.

For RPC, TLS follows the existing HMAC handshake instead of replacing it. That costs one round trip per connection. In return
the demand for TLS is inside the authenticated transcript, a wrong key still gives a plain message, and a stranger never reaches
OpenSSL's parser. Each end decides from its own socket's addresses, not from a name in the config.

## Credentials

| Option | Verdict |
|---|---|
| A random key per volume in etcd | Puts secrets into etcd, its backups and every volume record, and OpenSSL's key callback cannot wait for a controller |
| A key derived from the export name | Needs no state, but cannot be revoked |
| The same with a generation counter | A restored etcd would issue a generation twice, and rotation needs two valid at once |
| A key derived from the username, which is the volume ID and a random ID that the record lists | **Chosen** |

So TLS authenticates a username without any lookup, and authorization is a separate step before the router, which would
otherwise attach the volume and fence its forwarded writes for a client that is then refused. The price is that rotation changes
the username in QEMU's options.

To close revoked connections, one lookup per connection per second would give 40,000 idle volumes traffic of their own. Each
gateway instead polls a counter of revocations twice a second, and sends its credentials only when that has changed. Three
revocations closed their connection after 0.76, 0.76 and 0.83 s. The same table says which credentials are safe without a
controller.

## Certificates

Both authorities derive from the cluster key, so that "encrypted by default" needs no second secret. Ed25519 would make the
derivation one call, but browsers do not accept it, so the key is a P-256 scalar. The first sketch had one authority, with which
every volume's client certificate would have opened etcd, since etcd accepts whatever its CA signed. A test now tries that.

## Failures and wrong guesses

- Every pre-shared-key handshake failed at first. OpenSSL treats such a key as a session, and the client had the session ID
  context that only the verifying server needs.
- I expected libnbd 1.14 to refuse an unknown server certificate on a unix socket. It verifies only over TCP. QEMU verifies both.
- OpenSSL 3.0 never updates a traffic key by itself, and a busy connection reaches AES-GCM's limit of records in minutes to
  hours. `TlsSocket` updates it. With the limit lowered to 3,000 records, nbdcopy, qemu-img and qemu-io read correctly across
  the updates, also at depth 1.
- libnbd cannot hand an established TLS session to `strew_load`'s own transmission phase, which therefore negotiates TLS itself.
- libvirt has one NBD certificate directory per host, so its `tls='yes'` cannot express credentials per volume.

## Cost

[The figures](../measurements/performance-0.1.0.md#encryption) are from a busy host. A 1 MiB read takes 1,500 us more CPU time with internal
TLS. Two passes of AES-GCM at the 2.05 GB/s of `openssl speed` account for 1,020 us, and I attribute the rest, without a
profile, to copies: OpenSSL copies each record in and out at both ends. So removing every copy would save at most a third, and
the larger lever is a cipher kernel with VAES, which this processor has and OpenSSL 3.0 does not use for GCM. Neither was tried.

A gateway's resident memory grew by 37 KiB per idle TLS connection, over 2,000 of them. A connection that had received bulk
data kept an input buffer of up to 256 KiB. It now waits with 8 KiB whenever its reader waits with a small buffer, at the cost of
one more receive when bulk data resumes. The throughput figures above predate that change.
