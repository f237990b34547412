# The order of `make test`

On 32 cores the targets ran one after another in 21 to 24 minutes. The cluster tests took about 7 minutes, mostly waiting, and so did the sanitized
tests, whose last few run alone.

| Option | Verdict |
|---|---|
| More clusters at once | They would compete with each other at equal priority, and they have timeouts. |
| `make --jobs` over all targets | Five targets of 32 jobs each exceed the memory, and starve the clusters. |
| A precompiled header | It hides missing includes from clang-tidy, and ccache caches it only with relaxed checks. |
| **Three groups at three priorities** | The clusters keep theirs. The sanitized build and tests get nice 19, because their longest test is the critical path. Linters, models, unit tests and seeds take what is left. |

Unit tests that use real sockets and clocks could time out at a low priority, so they have a label and run last, with the cluster under ThreadSanitizer.
