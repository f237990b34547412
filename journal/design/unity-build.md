# Unity builds, and one schema per service

## Problem

`make build` took 41 CPU minutes on a busy host, and 28.9 on an idle Xeon. `-ftime-trace` on 10 random files put 77% of the time in the front end, and 56% in
parsing headers. `controller.pb.h` had 24,724 lines and reached 192 of 345 objects through `protocol/methods.h`, so any change of a controller message
rebuilt 74% of the product.

## Options

| Option | Result | Verdict |
|---|---|---|
| Precompiled third-party headers | 53.3 to 36.2 s for 10 files | Rejected again: it hides missing includes from clang-tidy, and ccache needs relaxed checks |
| CMake's batches, which cross directories | Not timed | Rejected: a new file shifts every later batch, which rebuilds them and exposes name clashes between unrelated directories |
| Unity for CI only | Not timed | Rejected: a name clash would first show in CI |
| **Batches of up to 8 files of one directory, in every preset, and the schemas split by service** | **28.9 to 14.3 CPU minutes** for `strew` and `strew_load`, one run each | Chosen |

The two changes were not timed separately. The split matters for edits rather than for a full build.

## Costs and traps

- One edit recompiles its batch: up to 31 s instead of about 10 s.
- About 50 file-local names were defined twice in a directory, such as `kRetryDelay`. They now say what they time.
- A batch hides a missing include. The `lint` preset is therefore configured without unity, and never built. clang-tidy reads its file list.
- A unity file includes by absolute path, so `__FILE__` differs between checkouts. `-fmacro-prefix-map` removes that prefix.
- An object now pulls in all that its batch refers to. `cli_test` had linked without the allocator only because it used none of the files that call it.
- `--wrap` intercepts only calls between objects, so 18 tests of coding faults failed until the coding kernel left its batch.
