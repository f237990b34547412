# Fuzzing

## Getting past checksums

Every disk structure and journal slice has a CRC, and RPC frames follow an HMAC handshake. Plain mutation would test only
those checks.

| Option | Outcome |
|---|---|
| A build flag that skips the checks | Rejected: it puts a bypass into product code, and the damage paths go untested. |
| libprotobuf-mutator | Not tried: a new dependency, and most formats here are not protobuf. |
| The target adds the checksums around its input (chosen) | The product is unchanged. Separate section kinds add raw damage or skip authentication. |

Inputs are sections with a separator rather than a length, so that an insertion does not shift the later sections. Seeds
are built at each start by the product's encoders, so no binary files are committed and none goes stale.

The network and disk targets run the real server, client or disk in the simulator. That is slower than calling a parser,
but reaches the state machines, and opens no socket or file.

## CI cost

A third build with `fuzzer-no-link` would compile about 130 files again. Instead the sanitizer build adds only edge
counters, and links the same targets. 10,000 inputs of all six took 13 CPU seconds with ASan alone. `make fuzz` has its own
build, which also traces comparisons.

## Results

ASan and UBSan, one core per target, on a shared 32-core machine at load 15 to 78. Each ran for 240 s and then for 300 s;
`index_fuzzer` only for 300 s. Line coverage is from `llvm-cov` over the final corpus.

| Target | Executions | Lines covered | Of |
|---|---|---|---|
| `nbd_fuzzer` | 1,320,866 | 96.6% | `nbd_{connection,handshake,protocol}.cc` |
| `rpc_fuzzer` | 483,597 | 95.4% | `rpc/{frame,frame_stream,handshake,payload_pacer,server,client}.cc` |
| `disk_fuzzer` | 422,012 | 88.5% | `node/{superblock,superblock_store,commit_format,commit_region,catalog,lane_log,lane_store}.cc` |
| `catalog_fuzzer` | 3,466,307 | 88.4% | `node/{catalog_record,catalog_state,fence_map,fragment_index}.cc` |
| `volume_fuzzer` | 2,017,071 | 96.5% | `volume/{batch_format,extent,volume_root}.cc` |
| `index_fuzzer` | 2,323,749 | 92.2% | `volume/{index_base,index_page}.cc` |

They found no bug. To see whether that means anything, a bounds check was removed for each target, and the targets ran
from their seeds alone, with ASan and edge counters only.

| Target | Removed check | Executions until a crash |
|---|---|---|
| `nbd_fuzzer` | A request ends within the volume | 84 |
| `rpc_fuzzer` | A piece was granted | 3,920 |
| `disk_fuzzer` | An extent lies in the data area | 245 |
| `catalog_fuzzer` | A fence lies within its range | 96,561 |
| `volume_fuzzer` | A slice's body has the size that its header implies | 20 |
| `index_fuzzer` | The page sizes add up to the directory's offset | 108,739 |

So the CI run would have caught four of the six. These runs are minutes, not days, and features were still growing at
their end.

Not fuzzed: the bodies of node, controller and gateway RPCs, the HTTP API, and the configuration file.
