package clusterstatus

import (
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/ops/admin"
)

func TestStatusSaysThatAnotherGroupHasSwitched(t *testing.T) {
	var all groupsStatus
	for _, s := range []admin.Status{{Format: 8, LatestFormat: 8}, {Format: 7, LatestFormat: 8, FormatAwaits: []int{2}}, {}} {
		all.Groups = append(all.Groups, Report{Overview: admin.Overview{Replicas: []admin.Replica{{Status: s}}}})
	}
	var out strings.Builder
	all.writeFormats(&out)
	for _, want := range []string{"group 0: 8.", "group 1: 7; format 8 begins once", "group 2: unknown", "there is no rolling back"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("it does not say %q:\n%s", want, &out)
		}
	}
}
