# A story's dips of 200 ms were at times outages of over a second

- **Found by:** shifting the random draws of `TestDipsOfAllLinksInAShortageDoNotKeepChangingThePrimary`, which then failed in 3 runs of 40.
- **Cause:** The test's. It lowered the links' rate during a dip, and the simulator prices a message when it is sent. So a burst in the dip held its link for up to 1.4 s. That primary committed nothing meanwhile, and rightly gave way.
- **Fix:** A dip stops every link for exactly its length, now 250 to 750 ms. It passes in 48 runs of 48, and catches its planted bug in 16 of 16. With dips of the old lengths it caught that in none.
- **Wrong guess:** That a primary which still commits should not count as hindered. Two forms of that rule changed nothing.
