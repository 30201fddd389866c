# A C meter acted on a torn record that it had not checked, or had not saved again

- **Found by:** an independent test, by a model, in two ways.
- **How it showed:** A torn cell read rightly once and wrongly the next time, within one boot. Every later command was then doubtful for good, or the pending reading was spoilt and the meter never wrote again.
  And after two power cuts, a command that had been called doubtful came again as a plain command.
- **Cause:** The scan checked a record's CRC, and the load read it again unchecked. `hg_open` saved anew for an unsettled write, but not for a command that was handed out.
- **Fix:** The load checks the CRC of the bytes that it uses, and scans again if that fails, up to 16 times. `hg_open` also saves if a command was handed out and is not done.
- **Tests:** `a_cell_that_reads_differently_within_a_boot_spoils_nothing`, `a_doubtful_command_never_comes_again_as_a_command`. In the simulator a weak cell may now flicker, and a doubtful command counts as run.
- **Cost:** One more save in such a boot. A failing flash is scanned 16 times before `hg_open` gives up.
