# The former tenant of an assigned volume read the new tenant's writes

**Found by** independent model-run tests. The manual admitted it.

**Cause.** `volume assign` changed only the tenant's name in the record.

**Fix.** The same commit revokes all credentials and removes all attachments, and the command waits for the owner and the gateways with TLS, as `volume revoke` does.
A volume without a former tenant keeps them, so that running guests can be moved into tenants. A fence was rejected: it would also end the operator's own guests, whose connections prove no tenant.

**Cost.** The assignment of a volume that has ever had a revocation fails, after taking effect, while its owner is silent.

**Cached credentials.** A gateway without a controller accepts a credential for 24 hours after its last use. That stays, since guests must reconnect in an outage. It serves no data after a successful revocation:
the owner refuses the credential, and a snapshot is read only under a journal that the revocation has confirmed or fenced. `test_revoked_credentials_work_on_a_cut_off_gateway.py` shows both.

**Test.** `test_assignment_ends_the_access_of_a_former_tenant_only`.
