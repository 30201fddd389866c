# A spare kept a seat that a stolen spare had offered it

- **Found by:** reading the code, by a model.
- **How it showed:** The spare stayed taken until an operator removed it and enrolled it again.
- **Cause:** A primary released a seat only if its log proved that seat to be over. One that the log lacked might be a later primary's.
- **Fix:** A primary that hears of such a seat asks its backups whether it still leads. If it does, no later primary can have offered the seat, so it releases the spare. It logs nothing.
- **Not chosen:** Logging the seat as called off would let the thief choose the date of the next one.
- **Test:** `TestASpareWithAFalseSeatIsFreeAgain`, and a planted bug that `TestOnlyAPrimaryThatStillLeadsReleasesASeatThatItsLogLacks` catches. The simulator's `TestHealingLendsNothingForASeatThatTheLogLacks` ends with such a release. Its oracle allows one only for the seat that the story has forged.
- **Cost:** One round of beats.
