# The journal

Each file here records one design decision: the problem, the options that were tried, their figures, and the wrong guesses. [`bugs/`](bugs) has a file for each bug, with its cause, fix and test.

A page describes the code of its own time, and its figures name their commit. For today's product, read [the documents](../README.md). A section called "The rules as built" has the thresholds and special cases that the page on [internals](../docs/internals/architecture.md) leaves out.

To find the page behind some code, search this folder for the name of its file or test. A test's name also leads from a [known issue](../docs/known-issues.md) to the code.
