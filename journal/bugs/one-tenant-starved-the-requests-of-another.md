# One tenant's refused requests starved the restoration of another

**Found by** independent model-run tests.

**Symptom.** One tenant's 404s for the name of another's trash entry made that tenant's `trash restore` end with 503 after 24 s.

**Cause.** A refusal makes earlier bindings for its names stale, so that a client's abandoned request cannot take effect after that client has seen the state. The filter for other tenants' names looked only at live volumes.
A snapshot with the name of a volume, and the abort of a receive that did not exist, recorded the same key.

**Fix.** A client has one tenant, so a tenant's refusals are recorded under keys that only that tenant's requests check. That replaces the filter. An abort without a visible volume does the same, and a snapshot's name is no longer a volume's key.

**Test.** `CommandTest.RequestsOfATenantDelayNoRestorationOfAnother`, which also checks that a tenant's own refusal still counts.
