package blocklist

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

func fleet(size int, before uint64) (list []wire.Revocation) {
	for i := range size {
		list = append(list, wire.Revocation{Key: wire.KeyOf(fmt.Sprint("gw-", i)), IssuedBefore: before})
	}
	return list
}

func open(t *testing.T, dir string, wantSound bool) *List {
	t.Helper()
	l, sound, err := Open(config.Folder{Dir: dir, Cluster: config.ID{1}})
	if err != nil || sound != wantSound {
		t.Fatalf("sound is %v: %v", sound, err)
	}
	return l
}

func save(t *testing.T, l *List, list []wire.Revocation) {
	t.Helper()
	l.Add(list)
	if err := l.Save(); err != nil {
		t.Fatal(err)
	}
}

func TestTheFileKeepsEachNamesLatestTimeAndStaysSmall(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir, false)
	for _, before := range []uint64{1, 2, 3, 9, 4} {
		save(t, l, fleet(10, before))
	}
	if l = open(t, dir, true); !l.Refuses("gw-7", 8) || l.Refuses("gw-7", 9) || l.Refuses("gw-10", 0) || l.file.records > 20 {
		t.Errorf("%d records hold %v", l.file.records, l.All())
	}
}

func TestDamageCostsOnlyItsRecords(t *testing.T) {
	dir := t.TempDir()
	data := encode(fleet(4, 5))
	data[recordSize+20] ^= 1
	if err := os.WriteFile(filepath.Join(dir, FileName), data[:len(data)-1], 0o600); err != nil {
		t.Fatal(err)
	}
	l := open(t, dir, false)
	if len(l.All()) != 2 || !l.Refuses("gw-0", 4) || !l.Refuses("gw-2", 4) {
		t.Fatalf("it holds %v", l.All())
	}
	save(t, l, fleet(4, 5))
	if all := open(t, dir, true).All(); len(all) != 4 {
		t.Errorf("it holds %v", all)
	}
}

func TestOnlyPartsThatDifferAreSent(t *testing.T) {
	var ahead, behind List
	ahead.Add(fleet(10_000, 5))
	behind.Add(fleet(10_000, 5))
	ahead.Add(fleet(1, 6))
	sent := ahead.Beyond(new(behind.Summary()))
	if news := behind.Add(sent); len(sent) > 100 || len(news) != 1 || ahead.Summary() != behind.Summary() {
		t.Errorf("%d were sent, and the news is %v", len(sent), news)
	}
}
