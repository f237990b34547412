# The page showed old or unknown state as current

**Found by** an independent test of the page in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| Old latency for 5 s after the controller returned | The window reached back across the outage. | A gap empties it. |
| "idle" while a gateway's reports were missing | Such a gateway was left out of the sum. | The page shows "unknown". |
| A failed write vanished when its client disconnected. | Gateway and controller dropped a volume with its last connection. | Both keep it while its failures are recent. |
| The rebuild rate started far too low. | It counted only written fragments, and the first ones are all read at the same time. | It includes the reads for unwritten ones, as the progress does. |
| With 5 silent machines the countdown stood still. | No grace period runs in a mass silence. | None is announced. |
| The worst problem was scrolled out of view. | The list had 6 lines. | It has no height limit. |
| An overlong token broke the sign-in, also after a reload. | The server refuses such a header without status 401, so the page kept the token. | The page truncates it, and gets 401. |

**Cost.** None known.

**Tests.** `test_page_shows_misleading_state.py`, `test_failed_write_vanishes_when_its_client_disconnects.py`, `test_rebuild_rate_starts_too_low.py`, `test_countdown_stands_still_in_mass_silence.py`.
