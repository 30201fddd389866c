# A torn header in a C meter's flash doubled a reading or a command

- **Found by:** an independent test, by a model.
- **How it showed:** A power cut left one cell of a header half charged. It read wrongly in the next boot, and rightly in the one after. The cluster then had readings 1, 2, 3, 3, 4, or a confirmed command ran again. A weak cell at a record's end did the same the other way round.
- **Cause:** The library appended straight after a bad header, and later skipped the whole size that the header stated. It also sent a loaded write whose save might not last.
- **Fix:** Nothing is appended after a bad header. The scan still finds what 0.7.0 put there. `hg_open` saves again if a torn save could change what it sends or says. [The decision](../c-place-and-flash.md) has the options.
- **Test:** `a_half_charged_cell_doubles_nothing_however_it_reads` and `a_record_that_version_0_7_put_after_a_torn_header_is_found` in `clients/c/tests/cases.c`. The random stories now have weak cells too.
- **Cost:** One erase after a power cut in a header. One more save in a boot whose last write is pending, withdrawn or unknown.
