package main

import (
	"encoding/json"
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/ops/issuing"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestListGivesEachCertificatesEnd(t *testing.T) {
	enterNewCluster(t)
	const issue = "credential issue --dir grid --role gateway --topics m/ "
	mustOffline(t, issue+"gw-1 --lifetime 2d --out old.pem")
	mustOffline(t, issue+"gw-1 --lifetime 400d --out gw-1.pem")
	mustOffline(t, issue+"gw-2 --lifetime 30d --out gw-2.pem")
	mustOffline(t, issue+"other --lifetime 36500d --out other.pem")
	end := func(file string) int64 {
		c, err := pki.Load(file + ".pem")
		if err != nil {
			t.Fatal(err)
		}
		return c.Expires.Unix()
	}
	for args, want := range map[string][]any{
		"gw-":            {"gw-1", "replaced", end("old"), "gw-1", "valid", end("gw-1"), "gw-2", "valid", end("gw-2")},
		"other":          {"other", "valid", end("other")},
		"--expiring 90d": {"gw-1", "replaced", end("old"), "gw-2", "valid", end("gw-2")},
	} {
		var result struct{ Certificates []issuing.Certificate }
		if err := json.Unmarshal([]byte(mustOffline(t, "credential list --dir grid --json "+args)), &result); err != nil {
			t.Fatal(err)
		}
		var got []any
		for _, c := range result.Certificates {
			got = append(got, c.Name, c.State, c.Expires.Unix())
		}
		if fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("%s lists %v, not %v", args, got, want)
		}
	}
}
