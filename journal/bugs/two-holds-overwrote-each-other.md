# Two commands at once could drop a hold's claims

- **Found by:** a review of the code, by a model.
- **How it showed:** By reading: a hold was read, extended and written again without a condition.
- **Cause:** One name was used for several contents.
- **Fix:** A hold's name has a hash of its claims, so each command writes an object of its own.
- **Cost:** A group may have several holds to delete.
- **Test:** `TestTwoHoldsThatAreStoredAtOnceBothCount`.
