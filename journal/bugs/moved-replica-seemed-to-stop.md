# A replica that had just moved seemed to stop, in the simulator

**Found by** the simulator: `-moves -replay 217013376` at `cd3fe51`, 1 seed in 80,000.

**How it showed.** "Replica 0 stopped: another process has rejoined as this replica."

**Cause.** The simulator was wrong. The trace names both machines of a moved replica alike, and the one that stopped, at op 49, was the old one. A peer had restarted and had yet to apply the revocation, so it served that machine the entry which admits its successor. To stop is then right. The new machine went on.

**Fix.** The simulator accepts that error from a machine whose successor has taken over, and from no other.

**Cost.** None.
