# `archive give-up --gone` stopped asking at a read error

- **Found by:** an independent test, by a model.
- **How it showed:** An operator called a store gone that still answered, and a span's first object gave an error that was neither "missing" nor damage. The whole span was given up, though replicas could read the rest: 1,064 and 622 records in two runs. A lost page of an index had the same effect. Beside a frozen replica, 30 lost objects took 93 s.
- **Cause:** An error from every replica was taken for a store that is gone, and a lost index for lost entries. Each question waited for every replica.
- **Fix:** A replica says whether it reached the store at all. If any did, the store is not gone, and most replicas must find each block missing or damaged. A replica that has timed out is asked no more. An object that a note calls damaged is read once more before its entries are given up.
- **Cost:** None.
- **Test:** `TestNothingIsGivenUpOnAReadErrorOrALostIndex`.
