package clusterstatus

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// startsWithout returns the replicas that "start --without" must name, if the group waits for some and that command could start it.
func (s Report) startsWithout() (names []string) {
	if remedy := s.Remedy(); remedy.Step == vsr.StartWithout && s.CheckStartWithout(remedy.Replicas.List(), 0, "") == nil {
		for _, index := range remedy.Replicas.List() {
			names = append(names, cli.ShortName(s.OfGroup, index))
		}
	}
	return names
}

// startAdvice names the one command that starts all the groups which wait for absent replicas.
func startAdvice(groups ...Report) []string {
	var names []string
	for _, s := range groups {
		names = append(names, s.startsWithout()...)
	}
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("no rule can safely start without the absent replicas, which alone may have some writes if other disks are old copies; "+
		"if they will not be ready soon, see \"harrowgate start --without %s --help\"", strings.Join(names, ","))}
}

// describeFences says which replicas a cold start need not wait for, or nothing.
func (s Report) describeFences() string {
	var fenced []string
	for _, r := range s.Replicas {
		if r.Excused {
			fenced = append(fenced, s.ReplicaName(r.Index)+describeAway(r))
		}
	}
	if len(fenced) == 0 {
		return ""
	}
	return strings.Join(fenced, " and ") + ". A restart or a power cut waits only for the other replicas"
}

func describeAway(r admin.Replica) string {
	if away := cli.FromMillis(r.AwayMS).Truncate(time.Second); away > 0 {
		return fmt.Sprintf(" (away for at least %v)", away)
	}
	return ""
}

// returnWarnings tells of what replicas have found when they came back.
func returnWarnings(s Report) (warnings []string) {
	for _, r := range s.Replicas {
		if r.Counters.MemoryPutBack > 0 {
			warnings = append(warnings, fmt.Sprintf("%s was put back to a snapshot with its memory, which can lose acknowledged writes if no peer notices; "+
				"restore only the disks of replicas' machines", s.ReplicaName(r.Index)))
		}
		if r.SetAside > 0 {
			warnings = append(warnings, fmt.Sprintf("%s gave up %d log entries that the cluster had started without, and saved them as data/given-up-*; "+
				"none was acknowledged, unless more disks were old copies than the start assumed", s.ReplicaName(r.Index), r.SetAside))
		}
	}
	return warnings
}

// ownWarnings returns a group's warnings, but for the advice that a cluster of several groups gives once for all.
func (s Report) ownWarnings() []string {
	advice := append(startAdvice(s), spareWarnings(s)...)
	return slices.DeleteFunc(slices.Clone(s.Warnings), func(warning string) bool { return slices.Contains(advice, warning) })
}
