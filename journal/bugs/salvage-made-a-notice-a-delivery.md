# After a salvage, a gateway that had only a notice made its command `delivered`

- **Found by:** an independent test, by a model.
- **How it showed:** A fleet command's payload was lost on the link, and the command ended. The gateway got the notice, the cluster was salvaged from an earlier disk, and the gateway then committed. Its fate changed from `may_have_had` to `delivered`.
- **Cause:** The salvaged log had the permit, and not the entry for the notice. A client confirms a notice just as it does a payload.
- **Fix:** A new history begins by marking each permit that awaits its confirmation as unsure, with the command that edges use for that. So it needs no new format, and serves every client.
- **Rejected:** Having the Go and Python clients list notices as withheld. That leaves deployed clients wrong, and many notices would use up an advance's 16 ranges. A rule in the state machine would not cover data in format 7.
- **Tests:** `TestANoticeThatASalvageHasForgottenProvesNoDelivery`, `TestTheFateOfOneRecipient`.
- **Cost:** A gateway that had been sent a command, and had not confirmed it in the surviving log, stays `may_have_had`.
