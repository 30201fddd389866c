# The HTTPS reference led gateways to a wrong `since`

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** A gateway outside the first group took a command's `commit` as `since`, and all its writes were `invalid`. Also, the first example took `since` from an error's text in an outage.
- **Cause:** The reference said "the highest `commit` that you have seen", though each group has its own numbers. The example lacked `--fail`.
- **Fix:** The reference names the answers that count, and the refusal names this cause. The write is still refused: another group's number says nothing of when it was first sent, so a repeat could not be recognised. The example fails and retries.
- **Test:** `TestASinceOfAnotherGroupIsRefusedWithItsCause` and `TestTheManualTakesNoSinceFromAnError` in `test`.
- **Cost:** A gateway that followed the old wording must be changed.
