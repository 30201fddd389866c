# A C meter's three checks can fall in step

- **Found by:** the C simulator, with more seeds than CI runs: `simulate 1 10133`. It was the only failure in 40,134 stories.
- **How it showed:** A meter by UDP had registered at three edges in the same millisecond, each for 30 minutes. All edges then restarted, and the simulator has no recall. A command 21 minutes later was unheard when the story ended, 9 minutes before the next check.
- **Cause:** Checks are meant to be spread over the interval. After a sleep in which all fall due, `posts.c` did not spread them again.
- **Fix:** A check that is over a minute late is spread anew.
- **Test:** `checks_that_all_fall_due_in_a_sleep_are_spread_again`. That seed passes too, with the draws that stories had then.
- **Cost:** The first checks after such a sleep come sooner.
