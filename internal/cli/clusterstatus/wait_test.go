package clusterstatus

import (
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/ops/admin"
)

func TestANormalReplicaMayStillBeUnsound(t *testing.T) {
	for want, change := range map[string]func(*admin.Status){
		"<nil>":                                func(*admin.Status) {},
		"the disk of replica-1 is not whole":   func(s *admin.Status) { s.Whole = false },
		"replica-1 is in view 2":               func(s *admin.Status) { s.View = 2 },
		"replica-1 has not finished a write":   func(s *admin.Status) { s.WritingMS = 20_000 },
		"the disk of replica-1 has not synced": func(s *admin.Status) { s.Synced = new(uint64(9)) },
		"replica-1 lags":                       func(s *admin.Status) { s.Commit = 99 },
	} {
		s := Report{Overview: admin.Overview{Primary: new(0), View: 3}}
		for i := range 3 {
			s.Replicas = append(s.Replicas, admin.Replica{Status: admin.Status{Index: i, Status: admin.Normal, View: 3, Whole: true, Op: 10, Commit: 100}})
		}
		change(&s.Replicas[1].Status)
		judge := func(except ...string) error {
			if err := s.unsound(except); err != nil {
				return err
			}
			return (&probe{op: 10, commit: 100}).missedBy(s, except)
		}
		if got := fmt.Sprint(judge()); !strings.Contains(got, want) || judge("replica-1") != nil {
			t.Errorf("got %s, want %s; excepted, it gives %v", got, want, judge("replica-1"))
		}
	}
}

func TestExceptingTheDiskOverlooksOnlyTheFullnessOfALevelReplica(t *testing.T) {
	s := Report{Overview: admin.Overview{Primary: new(0)}}
	for i := range 3 {
		s.Replicas = append(s.Replicas, admin.Replica{Status: admin.Status{Index: i, Status: admin.Normal, Whole: true}})
	}
	s.Replicas[1].Standing = admin.Standing{Trouble: "its disk has no room", DiskFull: true}
	if plain, excepted := s.unsound(nil), s.unsound([]string{exceptDisk}); plain == nil || excepted != nil {
		t.Errorf("a plain wait gives %v, and one that excepts the disk %v", plain, excepted)
	}
	s.Replicas[1].Whole = false
	if s.unsound([]string{exceptDisk}) == nil {
		t.Error("a disk that is not whole was overlooked")
	}
}

func TestExceptingTheDiskStillWaitsForAMove(t *testing.T) {
	s := Report{Overview: admin.Overview{Primary: new(0)}}
	for i := range 3 {
		s.Replicas = append(s.Replicas, admin.Replica{Status: admin.Status{Index: i, Status: admin.Normal, Whole: true}})
	}
	s.Replicas[1].Standing, s.Replicas[1].Moving = admin.Standing{Trouble: "its disk has no room", NoRoom: true}, "it is copying"
	if disk, named := s.unsound([]string{exceptDisk}), s.unsound([]string{"replica-1"}); !strings.Contains(fmt.Sprint(disk), "has yet to move") || named != nil {
		t.Errorf("excepting the disk gives %v, and excepting the replica %v", disk, named)
	}
}
