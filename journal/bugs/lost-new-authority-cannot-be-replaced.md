# A rotation whose new key is lost cannot be called off

- **Found by:** reading the code, by a model, and then shown on real processes.
- **How it showed:** `authority/` was put back from a backup of before `rotate`. Renewals got 503, and `rotate`, `retire --force`, `renew` and `credential issue` all asked for a newer copy.
- **Cause:** A folder that has missed a rotation is refused, since what it issues would be shut out. Nothing lets an operator say that no newer copy exists.
- **Still open:** The fix is a command that calls a rotation off, which shuts out every device that has moved. Dropping the refusal was rejected: any old copy could then do that by mistake.
- **Tests:** `TestARotationCanBeginAgainAfterItsNewKeyIsLost` is expected to fail.
