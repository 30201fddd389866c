# A command that was lost before its PUBREL was called delivered

- **Found by:** an independent test, by a model.
- **How it showed:** A stock gateway at QoS 2 lost its link, or was killed, after its PUBREC. Its program never got the command, even with a clean session, and the fate was `delivered`.
- **Cause:** The positions passed a record at its PUBREC, when the message was still in the client's library.
- **Fix:** They pass it at the PUBCOMP, so a clean session gets it again. A persistent one must not, since the PUBREL may have arrived. Its PUBCOMP on a later connection proves nothing, so the fate is `may_have_had`.
- **Test:** `TestAStockClientThatIsKilledBeforeAPubRelHasATrueFate` in `test`; the simulator.
