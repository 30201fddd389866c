# The grants fell to their floor when trips grew a little longer

**Found by** a trace of an overload on separate machines. 0.7.0 has it too.

**How it showed.** For the first 3 to 8 s of an overload, each edge's grant shrank from 800 kB to about 80, and the rate from 150,000 writes a second to about 50,000. Both then leapt up.

**Cause.** The primary had measured an empty trip of about 3 ms, and so wanted 14. Busy machines then took 14 to 19 ms even with an empty pipeline. Each round was slower than wanted, and cut the grants.
But only a round that was 5 ms slower still had the pipeline measured again, and one that short was never measured by the clock.

**Fix.** It is measured again after 16 rounds that have held writes back. That number doubles, up to 256, each time that the result is as before.

**Test.** `TestGrantsFollowAPipelineThatHasBecomeALittleLonger` carried 2% of the capacity without the fix.

**Cost.** By arithmetic, a saturated group with quick disks in one site loses about 0.5% of its rate to those measurements. That was not measured by itself.
