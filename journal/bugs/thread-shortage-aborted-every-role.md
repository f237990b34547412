# Every role aborted when a thread could not start

**Found by** independent model-run tests of 0.3.0, by lowering `RLIMIT_NPROC` for 3 s.

**Cause.** `run_on_thread` starts a thread for each blocking call, which every role makes once a second to read its key file. `std::thread` throws on EAGAIN, and only the HTTP listener caught that.

**Fix.** All threads start through `runtime/linux/thread_start.h`. A coroutine waits and retries, so its event loop goes on serving. A process that is starting blocks, which
keeps the clients' connections through a reload. etcd's parallel listing falls back to its caller's thread.

**Not chosen.** A pool of threads would need no new ones in the steady state, but hung devices need an unbounded number, so it would need the same retry.
A controller without threads reaches no etcd, and may lose its leadership, which costs only time.

**Test.** `tests/system/test_thread_shortage.py` injects EAGAIN with strace.
