package renewal

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
)

func TestAFleetThatWasIssuedTogetherRenewsApart(t *testing.T) {
	authority, err := pki.NewAuthority(false)
	if err != nil {
		t.Fatal(err)
	}
	issued := time.Now().Truncate(time.Second)
	hour := func(n int) int64 { return issued.Add(time.Duration(n) * time.Hour).Unix() }
	for _, c := range []struct {
		name        string
		edge        pki.Edition
		first, last int // the hours in which some renew
	}{
		{"by itself", pki.Edition{}, 40, 49},
		{"in a rotation", pki.Edition{RenewFrom: hour(3), RenewBy: hour(7)}, 3, 6},
		{"issued during a rotation", pki.Edition{RenewFrom: hour(-1), RenewBy: hour(7)}, 40, 49},
		{"due before the rotation asks", pki.Edition{RenewFrom: hour(55), RenewBy: hour(90)}, 40, 49},
	} {
		hours := map[int]int{}
		for range 400 {
			own, err := authority.IssueFor(60*time.Hour, pki.Identity{Name: "gw", Role: pki.RoleGateway, Issued: uint64(issued.UnixNano())})
			if err != nil {
				t.Fatal(err)
			}
			hours[int(Due(own, c.edge).Sub(issued).Hours())]++
		}
		if len(hours) != c.last-c.first+1 || hours[c.first] == 0 || hours[c.last] == 0 {
			t.Errorf("%s: renewals by hour are %v", c.name, hours)
		}
	}
}
