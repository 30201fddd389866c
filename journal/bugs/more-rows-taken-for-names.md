# More headings, and ruled lines, were taken for names

- **Found by:** an independent tester (a model).
- **How it showed:** `credential issue --list` issued credentials for the headings `sites`, `DeviceName`, `deviceId`, `Device #` and `Device Name:`, for `device` under a title, for a Markdown `---`, and for `sep=;` in a list with no heading.
- **Cause:** A heading was known only in the first row, as separate words without punctuation. Ruled lines were not known, and `sep=` was skipped only above a heading.
- **Fix:** Those headings and ruled lines are refused, and `sep=;` is skipped. A heading below the first row counts only if names follow it and the rows above it pass for titles. A heading in other words can still be read as a name: nothing in the file tells it from one.
- **Test:** `TestOtherHeadingsAndRulesAreNotTakenForNames`.
- **Cost:** A list with a device of such a name near its top needs the heading `name`. A device named like a ruled line is given on the command line.
