# `consume` blamed retention for a command that a restore had cancelled

- **Found by:** an independent test, by a model.
- **How it showed:** After `restore finish --cancel-commands`, a gateway's `consume` said that "retention or an operator has released" records, which consumers could still read.
- **Cause:** The protocol has one flag for all records that a read passes over, and the notice named only some of the reasons.
- **Fix:** The notice names a restore too. It cannot say which reason holds, since the gateways' protocol stays as it is.
- **Test:** `TestConsumeNamesARestoreAmongTheReasonsForAMissingCommand` in `test`.
