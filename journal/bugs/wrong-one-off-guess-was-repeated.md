# A wrong guess that a write is one-off was repeated for each datagram

**Found by** an independent test, by a model.

**How it showed.** With 64 slots and a busy group, a meter that usually writes one reading sent twelve of 900 bytes. They took 2.3 s in up to twelve sessions, on a link of 0.2 s. Version 0.6.0 took 0.4 s.

**Cause.** The first datagram's session passed, and the other eleven were `stale`. A round trip later the table saw the same signs: a session of one request, after a pause no shorter than this one.

**Fix.** In format 8, a later request for the session of the newest receipt marks that receipt, and the table makes no guess from a marked one.
Asking instead that the two pauses be alike was not built. It fails for a meter whose usual pause is about a round trip, and would cost right guesses for meters that write at random times.

**Test.** `TestAWrongGuessThatAWriteIsOneOffIsNotRepeated`, and the rule in `TestLeanRulesAgainstModel`.

**Cost.** One bit. If all the later datagrams are lost, the table learns nothing, and may guess wrongly once more.
