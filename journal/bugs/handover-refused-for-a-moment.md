# `handover` refused an heir that was without a primary for a moment

- **Found by:** the project's own tests.
- **How it showed:** `TestOzoneTransientFailureIsCached` failed on a busy machine. A replica that had just been resumed was in `view_change` for 9 ms, and the command failed at once.
- **Cause:** The command checked the heir's status once, before the loop that waits for an heir to be ready.
- **Fix:** That status is left to the loop, in which the primary judges its heir.
- **Test:** `TestHandoverGoesToAnHeirThatIsBrieflyWithoutAPrimary` in `internal/ops/admin`.
- **Cost:** An heir that stays cut off is refused only after the wait.
