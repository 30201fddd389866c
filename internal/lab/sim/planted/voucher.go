package main

import (
	"maps"
	"slices"
)

const tableVoucher, clientVoucher, alibi, turn = "session/voucher.go", "internal/gateway/voucher.go", "internal/gateway/alibi.go", "internal/gateway/turn.go"

var voucherBugs = []bug{
	{"voucher: a session does not raise it", tableVoucher, "		m.voucher.last = s.id\n", ""},
	{"voucher: it proves nothing", tableVoucher, "		a.Receipt.Known = true\n", ""},
	{"voucher: it lets a late registration in", "session/register.go", "since < max(m.latest, m.horizon) || s != nil && since < s.id {",
		"(since < max(m.latest, m.horizon) || s != nil && since < s.id) && (t.voucherFor(r, m) == nil || since < t.voucherFor(r, m).last) {"},
	{"voucher: it goes with the receipts", tableVoucher, "		*t.spilled.add(credential) = m.voucher\n", "		t.vouchers--\n"},
	{"voucher: it is taken within its term", tableVoucher, "return t.termLeft(v) == 0", "return v != nil"},
	{"voucher: a client writes at once without one", clientVoucher, "return now < v.until", "return now >= 0 && v.since != 0"},
	{"voucher: it is not saved", clientVoucher, "	if !c.voucher.holds(now) {\n		return b", "	if now >= 0 {\n		return b"},
	{"voucher: the write is sent before it is saved", "internal/gateway/core.go", "Effects{Save: c.dirty, ", "Effects{Save: c.dirty && (c.state.Session != 0 || !c.voucher.holds(now) || c.state.Numbered == 0), "},
	{"voucher: the since is a greeting's", turn, "= c.voucher.since, ", "= c.state.Commit, "},
	{"voucher: every write is given up after a salvage", alibi, "cleared && a.Session == 0", "cleared && false"},
	{"voucher: every write is sent again after a salvage", alibi, "cleared && a.Session == 0", "cleared || a.Session == 0"},
	{"voucher: it still serves after a salvage", "internal/gateway/receive.go", "	c.voucher.hear(c.visit.alibi.began, m)\n",
		"	if m.RefusedFor != 0 {\n		defer func(until time.Duration) { c.voucher = voucher{m.Commit, until} }(Never)\n	}\n	c.voucher.hear(c.visit.alibi.began, m)\n"},
	{"voucher: the old session takes the write", turn, "	replaced := stay && c.outlivedStanding(now)",
		"	if stay && c.outlivedStanding(now) {\n		c.standing.until = now + 1\n	}\n	replaced := false"},
}

// These need terms to end, or a request to outlive a restore. A test of one package finds each.
var voucherUnitBugs = map[bug][]string{
	{"voucher: it covers sessions from before it", tableVoucher, "last: ID(r.Since)}", "last: 0}"}:                                     {"./session", "-run", "TestAVoucherSaysNothingOfEarlierSessions"},
	{"voucher: another writer's serves", tableVoucher, "	if m.voucher.isOf(writer) {\n		return", "	if m.voucher.end != 0 {\n		return"}: {"./session", "-run", "TestVouchersKeepTheirPromises"},
	{"voucher: a late copy of a barred registration runs", "session/register.go", " || t.isBarred(r)", ""}:                             coreTest("TestAWriteMadeAfterCommitNumbersWentBackIsStoredOnce"),
	{"voucher: a checkpoint's bars are overlooked", "session/spill.go", "t.mayHaveBars || v.isBar()", "false"}:                         {"./session", "-run", "TestVouchersKeepTheirPromises"},
	{"voucher: a write is as old as its nonce", "internal/gateway/send.go", "v.alibi.fresh && !e.Offered", "v.alibi.fresh"}:            coreTest("TestAWriteThatWasTurnedBackBeforeARestoreIsNotSentAThirdTime"),
	{"voucher: a missing copy is overlooked at a greeting", alibi, "return a.missing == 0 && ", "return "}:                             coreTest("TestAWriteThatTheLostHistoryMayHaveTakenIsNotSentAgain"),
	{"voucher: a missing copy is overlooked at a refusal", alibi, "!a.blind && ", ""}:                                                  coreTest("TestAWriteThatTheLostHistoryMayHaveTakenIsNotSentAgain"),
	{"voucher: a write's age is overlooked", alibi, "now-a.began < age-age/64", "now+age >= 0"}:                                        coreTest("TestAHintDoesNotClearAWriteThatIsOlderThanTheNewCluster"),
}

func coreTest(name string) []string { return []string{"./internal/gateway", "-run", name} }

// withUnitBugs adds to a list the bugs that a test outside the simulator must catch.
func withUnitBugs(list []bug, tests map[bug][]string) []bug {
	return slices.AppendSeq(slices.Clone(list), maps.Keys(tests))
}
