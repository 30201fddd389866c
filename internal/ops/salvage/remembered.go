package salvage

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/past"
)

// This file gathers what is kept outside the log, and may be newer than a survivor: names, limits and commit numbers.

// A memory is what all sources remember of one group.
type memory struct {
	past.Names
	unreadable []Unreadable
	foreign    []string // the files that are of neither the old cluster nor a real successor
	// complete says that the sources include a backup, or most of the group's replicas. No newer one is then to be had.
	complete bool
	// lacking are the earlier successors whose names no source shows. They may have run on other hosts.
	lacking []config.ID
	// reaches has that of each source but for those of logs that were proved old.
	reaches []wire.Commit
	// splits is the latest map in the files of the old cluster's present histories, or nil.
	splits *wire.Map
}

// remembered merges the files in the replicas' folders, and the backup's. It leaves rehearsals out.
func (s source) remembered(group int) (m memory) {
	var sources []past.Names
	histories := s.historiesThatCount()
	add := func(names past.Names, of config.Cluster) {
		if names.History == [16]byte{} { // version 0.5.0 and earlier did not say
			names.History = of.ID
		}
		if known, err := wire.ReadMap(new(wire.NewCursor(names.Map))); err == nil && known.Version() > m.splits.Version() && slices.Contains(s.old.Histories(), config.ID(names.History)) {
			m.splits = known
		}
		if !names.Doubted {
			m.reaches = append(m.reaches, names.Reach())
		}
		if s.kin.undeclared[of.ID] {
			names.Facts = nil // if it was a rehearsal after all, its limits could delete records
		}
		sources = append(sources, names)
	}
	read := func(of config.Cluster, dirs []string) (found int) {
		for _, dir := range dirs {
			file := filepath.Join(dir, past.NamesFile)
			if names, err := past.ReadNamesFile(file); err == nil && !names.IsOf(histories...) {
				m.foreign = append(m.foreign, file)
			} else if err == nil {
				add(names, of)
				ofUnfinished := slices.ContainsFunc(names.Unfinished, func(n past.Names) bool { return of.ID != s.old.ID && n.History == of.History(group) })
				if names.IsReplicas() && !names.Doubted || ofUnfinished {
					found++
				}
			} else if !errors.Is(err, fs.ErrNotExist) {
				m.unreadable = append(m.unreadable, Unreadable{File: file})
			}
		}
		return found
	}
	dirs := foldersOf(s.old, group)
	m.complete = read(s.old, dirs) > len(dirs)/2
	if beside := filepath.Join(s.data, ".."); s.data != "" && slices.Contains(dirs, s.old.ReplicaDir(s.place)) && !slices.Contains(dirs, beside) {
		read(s.old, []string{beside})
	}
	if group < len(s.backedUp) && s.backedUp[group].Names.IsOf(histories...) {
		add(s.backedUp[group].Names, s.old)
		m.complete = true
	}
	for _, c := range s.kin.real {
		found := read(c, foldersOf(c, group))
		if facts := s.kin.backedUp[c.ID]; group < len(facts) && facts[group].Names.IsOf(histories...) {
			add(facts[group].Names, c)
		} else if found == 0 && group < c.GroupCount() && !s.kin.undeclared[c.ID] {
			m.lacking = append(m.lacking, c.ID)
		}
	}
	m.Names = past.Merge(sources...)
	return m
}

// historiesThatCount returns those of the old cluster, of the clusters that it replaced, and of its real successors.
func (s source) historiesThatCount() []config.ID {
	histories := s.old.Histories()
	replaced, _ := folders.Replaces(s.old) // a damaged statement must not stop a salvage
	for _, id := range replaced {
		histories = append(histories, id)
	}
	for _, c := range s.kin.real {
		histories = append(histories, c.Histories()...)
	}
	return histories
}

// earlierSuccessors returns those whose names and limits count. Every group has all of those, so the first is asked.
func (s source) earlierSuccessors() (earlier []folders.EarlierSuccessor) {
	lacking := s.remembered(0).lacking
	for _, c := range s.kin.real {
		if !s.kin.undeclared[c.ID] {
			earlier = append(earlier, folders.EarlierSuccessor{Folder: c.Dir, Histories: c.Histories(), NamesUnknown: slices.Contains(lacking, c.ID)})
		}
	}
	return earlier
}

// foldersOf returns those of a group's replicas, within the cluster's own.
func foldersOf(c config.Cluster, group int) (dirs []string) {
	for place := range c.Replicas {
		if own, _ := c.Seat(place); own.Index == group {
			dirs = append(dirs, c.ReplicaDir(place))
		}
	}
	return dirs
}

// rememberedFacts returns the directory, from the sources of all groups.
func (s source) rememberedFacts() []directory.Fact {
	var groups []past.Names
	for group := range max(s.old.GroupCount(), len(s.backedUp)) {
		groups = append(groups, past.Names{Facts: s.remembered(group).Facts})
	}
	return past.Merge(groups...).Facts
}

// writeNames gives each of a group's replicas in a new cluster the names that are newer than its log, where
// "restore finish" looks for them. If no source shows what the lost time made, they get no file, and the finish asks for one.
func (s source) writeNames(successor config.Cluster, group int, report *Report) (err error) {
	m := s.remembered(group)
	lostTime := func(reach wire.Commit) bool { return uint64(reach) > report.Last || report.rolledBack.Holds(reach) }
	if report.NamesUnknown = len(m.lacking) > 0 || !m.complete && !slices.ContainsFunc(m.reaches, lostTime); report.NamesUnknown {
		return nil
	}
	m.List = slices.DeleteFunc(m.List, func(n broker.MadeName) bool { return uint64(n.Made) <= report.Through })
	m.History, m.Commit = successor.History(group), wire.Commit(report.Began)
	for _, dir := range foldersOf(successor, group) {
		err = errors.Join(err, m.Save(dir))
	}
	return err
}
