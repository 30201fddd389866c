# A primary that stepped down for its move was handed its part back, every time

- **Found by:** the simulator. Seed 391001195 with `-moves` at `5fb6720` shows the same round.
- **How it showed:** The primary changed twice in each round, and the move never ended.
- **Cause:** A new primary lets no mover take over for 3 s. If the edges do not count it as reached, it gives way after 250 ms, to the machine that had just stepped down.
- **Fix:** That machine says for 9 s that it is not able to lead. It is then nobody's heir, and stands last in an election. That ends at once if its mover hangs up.
- **Test:** `TestAPrimaryThatStepsDownForItsMoveIsNotGivenThePartBack` in `internal/lab/sim`, and `TestAPrimaryThatSteppedDownLeadsAgainOnceItsMoverHasGone` in `internal/replica/moving`.
- **Cost:** If the edges really reach no other replica, writes wait until the new machine leads, or for those 9 s if it goes silent or is refused.
