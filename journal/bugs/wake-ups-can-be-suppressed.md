# Somebody on the path could redirect or suppress wake-ups

- **Found by:** reading the documents, by a model.
- **How it showed:** In tests of the cores, a gateway was not told that a copy of its `Listen` had come first from another address. With forged answers to its checks, it never noticed that its registration was gone.
- **Cause:** An edge dropped the second copy in silence, and the answers to a TCP connection's checks are not sealed.
- **Fix:** The edge tells a copy from another address to register elsewhere. A gateway registers again after 2 hours without a sealed word.
- **Rejected:** Whoever redirects a `Listen` could relay a challenge of its address too.
- **Tried and undone:** Registering again after 20 minutes makes the open test pass. But an idle listener's data rose from 1.77 to 3.25 MB a month, which fails `TestWhatAnIdleListenerCostsItsSIMAndWhetherItIsWoken`. Left to try: a few keyed bytes in each check's answer, which needs a second kind of check on the line.
- **Limit:** Nothing can prevent dropped packets, and a gateway cannot tell them from silence until it asks. Somebody who outruns a `Listen` over 1,024 times also gets past the first fix.
- **Tests:** `TestAGatewayIsToldThatACopyOfItsListenCameFirst`, `TestForgedAnswersToChecksHideALostRegistrationOnlyForHours`.
- **Cost:** About 0.2 MB a month for a listener that is woken by TCP.
- **Why keyed checks were not built:** They cannot restore the 5 s. Whoever can forge a check can drop the wake-up, and until the next check, 7 minutes later, that run looks to the gateway like one without a command. He can then drop its new registrations too. So they would only bring the gateway's warning forward, from hours to minutes. They would need a key for each line, a count of its datagrams, and new code in a C core that has 7 bytes to spare. `TestForgedAnswersToChecksHideNothingBeyondTheNextCheck` is expected to fail.
