# A whole replay was refused after a split

- **Found by:** an independent test, by a model.
- **How it showed:** `consume --from` with no times refused a sound backup that began after a split.
- **Cause:** A child's copy had to reach back to its split, even if the parent's did not.
- **Fix:** That is required only if the backup has the parent from before the split.
- **Test:** `TestAWholeReplayNeedsASplitsChildFromItsBirthOnlyIfItHasThatTime`.

## Still open

Another independent test, by a model, showed the same refusal if the child has deleted its first entries and the parent has not.

- **Likely cause:** `HasTimeBefore` cannot tell a backup that began before the split from one whose first copy of the parent reaches back that far.
- **Test:** `TestAWholeReplayOfABackupThatBeganAfterASplitIsInOrder` showed it in four runs of five.
- **Fix to try:** None has been tried. Have the catalog note that a child is not needed from its birth: in `Learn`, if its parent has no chain yet and is a root or has that note itself, and in `dropBefore`, once `--keep` has deleted its beginning. Fix [the order](whole-replay-out-of-order-after-a-split.md) first, or the refusal may become a wrong answer.
