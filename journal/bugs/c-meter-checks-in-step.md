# A C meter's three checks can fall in step (open)

- **Found by:** the C simulator, with more seeds than CI runs: `simulate 1 10133`. It was the only failure in 40,134 stories.
- **How it showed:** A meter by UDP had registered at three edges in the same millisecond, each for 30 minutes. All edges then restarted, and the simulator has no recall. A command 21 minutes later was unheard when the story ended, 9 minutes before the next check.
- **Cause, by reading:** Checks are meant to be spread over the interval. After a sleep in which all fall due, `posts.c` does not spread them again.
- **Not fixed.** Such a meter notices a lost registration within its check interval, not within a third of it.
