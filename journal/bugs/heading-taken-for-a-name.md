# A list's heading was taken for a name, and a device's row for a heading

**Found by** an independent tester (a model).

**How it showed.** `credential issue --list` of `device`, `north`, `south` also issued a credential named `device`. The rows `,gateway` and `b,meter` issued only one, named `meter`.

**Cause.** An unknown heading was noticed only if it alone had no digit, or alone a space. An empty cell in a heading raised no doubt, whatever stood below it.

**Fix.** A single column is refused if its first row has only the words of usual headings. A heading such as `gateway` is refused if a column beside it has values and no heading. Both errors give the line.
A heading in other words, above names of the same form, is read as a name: nothing in the file tells it from one.

**Tests.** `TestTheHeadingOfASingleColumnIsNotTakenForAName` and `TestAColumnWithNoHeadingPutsItsRowInDoubt` in `internal/ops/namelist`.

**Cost.** A list whose first name is such a word needs the heading `name`.
