# Open: the date fell after wall clocks were set ahead during a cold start

- **Found by:** the simulator, seed 740038530 at `d92fed45`.
- **How it shows:** Three of five wall clocks were set a year ahead while the first primary waited for a count. It dated records by them. It crashed a second after the step, and a later primary dated records a year earlier.
- **Cause, by reading:** A primary that sets the clock takes a step of the wall clocks at once, in `followWalls`. That changes no lead, so its backups do not take the step in `followLead`, and believe it only after 5 s.
- **Test:** None yet.
