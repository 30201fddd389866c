# After a salvage, a replica asks for a first entry that nobody has

**Open.** No record is lost, and the other two replicas served.

- **Found by:** the simulator: seed 200478339 at `3ea5fb4f`.
- **How it showed:** One replica of three was still "fetching retained entries 1 to 6" two minutes after a salvage.
- **Cause, as the trace shows it:** The salvaged disk had a checkpoint at op 1, and the log from op 2. Its state had released nothing. Once that replica served, it worked out
  from its floor that the log begins at the start, and stopped telling its peers to begin at op 2. The replica that had yet to join then wanted op 1.
- **What should end it:** The first release of log after `restore finish`. That was not tried.
