# Ctrl-C during the manual's recipe spoiled the archive

**Found by** an independent test, by a model.

**How it showed.** After Ctrl-C during `consume --exec 'gzip >> archive.gz && sync archive.gz'`, the next run succeeded, but gzip could not read 4,830 of 5,000 records.

**Cause.** The terminal's signal reached gzip, and the recipe appended in place. Half a gzip member stayed in front of all later ones. A kill or a full disk did the same.

**Fix.** The recipe writes each batch to a new file, syncs it and renames it. The command also has a session of its own, so it finishes its batch at the first Ctrl-C. A process group alone would have stopped a command that opens the terminal, without a word.

**Tests.** `TestTheArchiveRecipeOutlastsAnInterruptAKillAndAFullDisk` runs the recipe from the manual.

**Cost.** The command cannot open `/dev/tty`.
