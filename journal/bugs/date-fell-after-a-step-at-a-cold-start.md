# The date fell after wall clocks were set ahead during a cold start

- **Found by:** the simulator, seed 740038530 at `d92fed45`.
- **How it showed:** Three of five wall clocks were set a year ahead while the first primary waited for a count. It dated records by them. One of the three was then set to two hours ahead, which made that the median. When that replica led, it dated records by the time before both steps.
- **Cause:** A primary that sets the clock takes a step of the wall clocks at once, and puts it into the clock. The jump does change the lead, but a backup applies that entry before it knows the new count, and so dropped the news. Its own readings denied the primary's date, and it kept its old one for 5 s.
- **Fix:** A backup remembers a change of the lead or of the clock's jumps until it knows the count, and then takes the primary's date. If the median really has been set back, the date follows that 5 s later, as it does any step.
- **Test:** `TestABackupTakesAStepByWhichAColdStartSetTheClock` in `internal/lab/sim`.
- **Cost:** None.
