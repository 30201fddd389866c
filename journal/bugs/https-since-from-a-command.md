# The HTTPS reference led gateways to a wrong `since`

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** A gateway outside the first group took a command's `commit` as `since`, and all its writes were `invalid`. Also, the first example took `since` from an error's text in an outage.
- **Cause:** The reference said "the highest `commit` that you have seen", though each group has its own numbers. Only the page on groups said never to take it from a read. The example lacked `--fail`.
- **Fix:** The reference names the answers that count, and the refusal names this cause. The write is still refused: another group's number says nothing of when it was first sent, so a repeat could not be recognised. The example fails and retries.
- **Test:** `TestASinceOfAnotherGroupIsRefusedWithItsCause` and `TestTheManualTakesNoSinceFromAnError` in `test`.
- **Cost:** A gateway that followed the old wording must be changed.

## Why such a write is not accepted

A repeat is recognised because its session's number is above its `since`, and the table never forgets that bound. A gateway that sends the highest number that it has seen gives
the same foreign `since` to many writes, so it says nothing of their order.

| option | against |
|---|---|
| The edge puts its group's number in its place | Each retry gets a newer one. The table keeps two nonces of a credential, so a delayed copy of an earlier write looks like a new write, and runs twice. |
| Answer `stale`, "did not run", so that the gateway sends it again with the right number | A delayed copy of the first call runs too, once the group has passed that number. `TestALateCopyOfARegistrationThatWasAheadCanStillOpen` in `session` shows it. |
| Take the order from `finished` | It is optional. The table would also have to remember the foreign number after it has forgotten the credential, which would outdate every other gateway's `since`. |
| Move the group's numbers up to it | A foreign number can equal one of the group's own that a restore has lost. That write may have run, and must not run again. |

Only the second was tried. The others were judged on paper.
