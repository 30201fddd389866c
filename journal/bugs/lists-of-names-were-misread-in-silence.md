# `command send` misread lists in silence

**Found by** an independent test, by a model.

**How it showed.** Given the columns `gateway,name`, it addressed the customers' names. It dropped a name above the heading, and a row between two ditto marks. It counted `Valve-2` as a gateway, while `valve-2` got nothing. Each time it succeeded.

**Cause.** The parser took the first heading that it knew, and accepted any valid CSV. It left the telling of what it had dropped to its callers, and two of them did not. Nothing compared the names with the fleet.

**Fix.** The parser refuses two possible columns, a cell that may have swallowed rows, and a lower-case word above a single column's heading. Every command reads its list through one function, which says what was taken and left.
The primary names the recipients for which it knows no gateway that follows the topic. The folder's register would not have served, since a control room need not have one.

**Tests.** `TestNoColumnIsGuessedAndNoRowIsSwallowed`, and `TestCommandSendSaysWhatItTookFromItsListAndWhichNamesNobodyHas`.

**Cost.** The primary makes one more look-up for each recipient.
