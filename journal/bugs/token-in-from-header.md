# A token in a From header was logged

**Found by** an independent test of the API and access control.

**Symptom.** The `api_change` line held the token.

**Cause.** The path and the body were redacted, but not this header.

**Fix.** It is redacted too.

**Cost.** None.

**Tests.** `security/test_token_in_from_header_is_logged.py`.
