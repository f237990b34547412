# An increment from 0.2.0 controllers was stored as a whole volume

Found by independent model-run tests. `receive` succeeded, and 2,047 of 2,048 blocks were zero.

Controllers of 0.2.0 report no `origin`. `send --from` wrote the empty string as `base_origin`, which `receive` took for a full stream.

`send --from` now refuses a base without an origin, and the reader refuses a header that has only one of `base` and `base_origin`, since such streams may be stored in files. A full stream without an origin stays valid, because a migration from 0.2.0 needs it.

Test: `test_increment_that_does_not_identify_its_base_is_refused`.
