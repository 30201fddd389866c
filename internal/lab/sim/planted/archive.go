package main

const (
	archivist   = "internal/replica/archive.go"
	volumeList  = "internal/replica/archived/list.go"
	coldLog     = "internal/replica/coldlog/log.go"
	quietPass   = "internal/replica/logread/archive.go"
	volumeProof = "internal/archive/volume/proof.go"
	topicsPart  = "internal/replica/topiclog/archive.go"

	volumeReader  = "internal/archive/volume/reader.go"
	archiveClient = "internal/ops/admin/archive.go"
)

var archiveBugs = []bug{
	{"archive: a store that only the primary can read is relied on", archivist, "len(a.doubters(next)) > (n.config.Replicas-1)/2", "false"},
	{"archive: a proof does not compare the volume with the log", "internal/replica/coldlog/prover.go", "err == nil && own[0].Sum != v.Sum", "err == nil && own[0].Sum != v.Sum && false"},
	{"archive: a proof does not check the index", volumeProof, " || p.balance != 0", ""},
	{"archive: a volume is proved after a gap", volumeList, "l.proved == len(l.volumes) || !l.joins(l.proved, spent)", "l.proved == len(l.volumes)"},
	{"archive: an offer raises the local floor", volumeList, "for i := l.proved - 1; i >= 0; i-- {", "for i := len(l.volumes) - 1; i >= 0; i-- {"},
	{"archive: a second backup's volume of another log is taken", "internal/archive/volume/cover.go", "end[len(end)-1].Sum != of.Sum", "false"},
	{"archive: a part of a volume gives the entries that follow it", volumeReader, "last.Last > r.Last {", "false {"},
	{"archive: only what the disks have is claimed", archivist, "archived.Needs{Claims: state.Claims(store), ", "archived.Needs{"},
	{"archive: an index that has yet to come has no records", coldLog, "s.Err = l.fail(v, err)", "s.Sparse = true"},
	{"archive: a listener passes its prefix's oldest record", topicsPart, "min(through, n.oldest-1)", "min(through, n.oldest)"},
	{"archive: a listener passes the record that ends a gap", topicsPart, "after).to-1)", "after).to)"},
	{"archive: the local floor passes topics that the ledger lacks", "internal/replica/broker/archive.go", "a.Ripe = b.topicLog.Listed()", "a.Ripe = b.entry.Commit"},
	{"archive: an idle listener asks the store", quietPass, "if a.Through >= v.Local || v.Ledger == nil {", "if true {"},
	{"archive: a reader of recent time asks the store", "internal/replica/logread/seek.go", "known && tooOld(archive.Early())", "known && tooOld(archive.Early()) && false"},
	{"archive: the least age holds the local floor", topicsPart, "if !st.host.Archives() {", "if true {"},
	{"giving-up: a reader passes a hole untold", "internal/replica/logread/holes.go", "case h.Moment > a.Accepted:", "case false:"},
	{"giving-up: a hole is forgotten once the floor has passed it", "internal/replica/topiclog/holes.go", "min(st.Floor(), st.release.ledger.prefix(nil).oldest-1)", "st.Floor()"},
	{"archive: marks lie as far apart as the whole log allows", topicsPart, "st.retention.before(st.host.LocalFloor())", "st.retention.floor"},
}
