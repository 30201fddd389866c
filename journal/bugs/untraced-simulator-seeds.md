# Open: simulator seeds that fail and are not traced

Found by `harrowgate-sim`. Seeds shift with the code, so replay each at its commit. No fix has been tried.

| commit | flags | what fails | what is known |
|---|---|---|---|
| `6dfb4f0` | `-replay 270305550` | An entry's time is 10 hours ahead, though monotonic clocks have jumped by 0.6 s. | It may be a fault of the clock or of the oracle. |
| `6efefa7` | `-replay 270400270` | A view keeps an entry with a deadline that its voters knew to be uncommitted. | The oracle may count a replica that a cold start left out. |
| `a1a01ab` | `-replay 910001485` | With one slot, a gateway has no session after 10 s. | It was refused nine times. |
| `5fb6720` | `-moves -replay 391001581` | A gateway of group 1 has no session after 10 s. | |
| `5fb6720` | `-moves -replay 391001195` | A move makes no progress: "the primary is new". | It predates [a fix](moving-primary-was-handed-its-part-back.md) for that message. |
