# Tenants

## The problem

An operator provisioned 110 TiB on a cluster of 4.3 GiB without a warning. A token for volumes could destroy every volume, and a bill needed one series for
each volume, which vanished with it.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What a quota counts | Sizes and the number of volumes. The leader knows both exactly, and refuses before anything changes. | Stored bytes: gateways report them late, and a refusal would pause a guest. |
| The trash | It counts for no quota, and a restoration is checked. A full cluster purges it anyway. | Counting it: "delete, then create" would fail for 24 hours. |
| Names | One namespace | One for each tenant: NBD export names, vhost-user sockets and the retired names are global. |
| Where a token is limited | In the lookups by name, which return the error of a missing volume. A route is closed to tenants unless it is listed. | Filtering replies: the error for a fenced export name contains the new one, which opens the volume. |
| Usage | Counters in the catalog's indexes for the two quotas, so a creation scans nothing. The other sums are computed for each query. | Stored counters: one more key in each transaction, and a way to drift. |

## Found while reading the neighbouring features

- **The NVMe secret.** It derived from the cluster key and the host NQN, so that a host needs only one. A tenant could have attached any NQN to a volume of its
  own, and read the secret that this host uses for all other volumes. An attachment by a tenant's token now adds the tenant to the derivation. Refusing NQNs
  that others use would not do, because the tenant could ask first.
- **Refusals order requests.** A refused request makes earlier bindings for its name stale. A tenant that repeated a request for a foreign name could have
  starved that volume's commands, so such a refusal is not recorded.
- **A revocation during a request.** Looking the token up again after a suspension would find none, which is how the cluster key appears. The leader
  copies the tenant into the request once.
