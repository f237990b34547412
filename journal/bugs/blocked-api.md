# Waiting requests blocked status and recovery

**Found by** independent tests of the API and the control plane.

**Symptom.** 100 pending fences, or 3 requests per second on an outdated etcd, made `status` and `recover` fail.

**Cause.** Each waiting request held one of 16 workers, which ping needed too.

**Fix.** Each request has a thread. At most 896 may wait, which leaves 128 connections for ping, status and recovery. Only large
lists are limited to 16.

**Cost.** Starting a thread for each request.

**Tests.** `clients/test_pending_fences_block_the_api_of_all_controllers.py`, `control/test_api_polling_blocks_recover.py`.
