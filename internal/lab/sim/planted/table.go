package main

// tableBugs are for the client table's model test. They break rules that the
// simulator's tables are too small for, or that change no client's outcome.
var tableBugs = []bug{
	{
		"ordinary credentials lease the reserve", "session/register.go",
		"limit -= limit / reservedShare", "limit -= 0",
	},
	{
		"a lease beyond the limit takes a yielded slot", "session/register.go",
		"} else if t.leased() < limit {", "} else {",
	},
	{
		"a yielded session is displaced before a lapsed one", "session/register.go",
		"if oldest != 0 && t.lapsed(oldest) {", "if oldest != 0 && t.lapsed(oldest) && t.yielded == 0 {",
	},
	{
		"an abridged nonce finishes nothing", "session/register.go",
		"r.Abridged && flat", "false && flat",
	},
	{
		"a session that yields is over the cap", "session/yield.go",
		"	case t.slots.Len() < t.limits.Slots:\n", "	case t.slots.Len() <= t.limits.Slots:\n",
	},
	{
		"a session without a slot opens without request 1", "session/yield.go",
		"r.Requests > 0 && r.First != 1", "false",
	},
	{
		"a gateway that may lease or yield leases while slots are scarce", "session/yield.go",
		"2*t.leased() < t.limits.Slots", "t.leased() < t.limits.Slots",
	},
	{
		"a receipt's replies end with their first piece", "session/replies.go",
		"more = t.earlier.At(r).length == pieceBytes", "more = false",
	},
	{
		"every receipt may be promised", "session/protect.go",
		" - t.limits.Receipts/unpromisedShare", "",
	},
	{
		"a close leaves its receipt protected", "session/table.go",
		"		t.release(m, true)\n", "",
	},
	{
		"yielded sessions cause pressure", "session/lease.go",
		"2*(t.leased()-t.lapse.count)", "2*(t.slots.Len()-t.lapse.count)",
	},
	{
		"in place: a crowded table keeps no order", "session/inplace.go",
		" && crowdedShare*(t.history.Len()+1) <= (crowdedShare-1)*t.limits.Receipts", " && t.history.Len() < t.limits.Receipts",
	},
	{
		"in place: a longer lease revives protections", "session/inplace.go",
		"	if !t.lean || first <= t.firstPeriod {\n", "	if !t.lean || first <= t.firstPeriod {\n		t.firstPeriod = max(0, min(first, t.firstPeriod))\n",
	},
	{
		"in place: the rest of a burst is taken for a one-off write", "session/oneoff.go",
		" || last-before < numbers/2", " || before > last",
	},
	{
		"in place: a one-off write passes without request 1", "session/oneoff.go",
		" || r.First != 1", "",
	},
	{
		"a change shows in a snapshot that is being written", "internal/base/flat/lru.go",
		"		l.elements.save(r)\n", "",
	},
}

// receiptBugs are in the rules by which receipts stay in their places.
var receiptBugs = []bug{
	{
		"a stranded session keeps no replies", "session/replies.go",
		"		if s == nil {\n", "		if s == nil || id != 0 {\n",
	},
	{
		"in place: a table forgets before it is full", "session/receipt.go",
		"t.history.Len() > max(t.limits.Receipts, t.protected)", "t.history.Len() > max(t.limits.Receipts-1, t.protected)",
	},
	{
		"in place: a timed protection does not keep a receipt", "session/protect.go",
		"		if !t.isTimed(m) {\n", "		if t.countTimed(m, -1); true {\n",
	},
	{
		"in place: protections end a period early", "session/inplace.go",
		"periodOf(t.clock - t.limits.Lease)", "periodOf(t.clock-t.limits.Lease) + 1",
	},
	{
		"in place: a renewed protection is counted twice", "session/protect.go",
		"	t.countTimed(m, -1)\n	m.lastUse", "	m.lastUse",
	},
	{
		"in place: a checkpoint's timed protections are not counted", "session/snapshot_upgraded.go",
		"		t.countTimed(m, +1)\n", "",
	},
}
