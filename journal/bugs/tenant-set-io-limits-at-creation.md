# A tenant's token set I/O limits at a volume's creation

**Found by** independent model-run tests.

**Cause.** Only `PATCH` checked the caller. The routes that clone have no such fields.

**Fix.** A creation with a limit gets 403 too. One with 0 or null, which sets none, still works.

**Test.** `test_token_sees_and_changes_only_its_tenant`.
