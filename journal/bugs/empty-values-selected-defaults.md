# Empty and ambiguous values selected a default

**Found by** independent model-run tests of 0.3.0.

**Symptom.** `--config "$REMOTE"` with an empty variable acted on the local cluster, so a copy succeeded without a copy, and the deletion of the copy deleted the original.
An empty `STREW_TOKEN` acted with the cluster key. `trash_retention = "1M"` was one minute, and `--size 10240` was 10 KiB.

**Cause.** Options are stored in strings, and the code tested `empty()` for "not given". Reading all options showed the same for `volume revoke vm1 ""`, which revoked every
credential, `snapshot send --from ""`, which sent everything, `--tenant ""`, which avoided the quota, `trash restore --as ""` and `--gateway ""`. CLI11 also takes the next argument as the value of `--tenant=`.

**Fix.** One check after parsing refuses a blank value of any option or argument, so a new option has it too. Four options for which an empty value has a meaning opt out.
A duration whose `M` follows no hours is refused, and so is a volume's size below 1 MiB without a unit.

**Wrong guess.** Requiring a unit for every size would break scripts that pass the bytes from `qemu-img info`, as the manual does. Sizes from 1 MiB stay bytes.

**Tests.** `test_empty_value_selects_no_default`, `QuantitiesTest.RefusesUnitsThatOtherToolsReadDifferently`.
