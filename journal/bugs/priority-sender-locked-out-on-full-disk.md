# A priority sender that restarted on a full disk was locked out

**Found by** two independent testers (models).

**How it showed.** After a crash, or a second one-call HTTPS write, a priority credential got `retry_later` for as long as the disk was full. From 30% of the reserve a clean exit did it too.

**Cause.** The 5 s after which a credential may replace its idle session ran on the lease clock, which is frozen. And closes were refused before priority writes were.

**Fix.** Sessions and protected receipts also store the log time of their last use, and a priority registration goes by that. Ordinary credentials do not, since their silence on a full disk is not their own. A full primary keeps log time moving for 7 s after a command. All commands of a priority credential are logged as far as its writes are.

**Test.** `TestAPriorityCredentialReplacesItsIdleSessionWhileLeasesAreFrozen` (`session`), `TestAPrioritySenderRestartsOnAFullDisk` (`internal/replica`).

**Cost.** Format 4, and version 3 of the table's snapshot: the lock-out after a crash remains until the switch. 8 bytes of memory for each session and remembered credential.
