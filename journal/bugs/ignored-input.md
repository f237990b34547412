# Irreversible requests ignored or misread their input

**Found by** an independent test of the API and access control.

**Symptom.** `DELETE /v1/losses` with `{"volume":"db"}` accepted the losses of all volumes. A revocation with a form body revoked
all credentials. `disk drain 010` drained disk 8.

**Cause.** Each handler parsed its own body, and some did not. The HTTP library consumes a multipart body, and CLI11 reads a
leading zero as octal.

**Fix.** One table lists each changing route with its fields, and the body is checked before any handler runs. Repeated fields,
null bytes, forms, an invalid `Content-Length` and a GET with a body are refused too. Numeric arguments are decimal.

**Cost.** None.

**Tests.** `CommandTest.EveryChangingRouteRefusesAnInvalidBody`, `control/test_api_ignores_invalid_bodies_of_delete_requests.py`,
`control/test_disk_id_with_leading_zero_selects_another_disk.py`.
