package clusterstatus

import (
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/ops/admin"
)

func TestStatusSaysThatAnotherGroupHasSwitched(t *testing.T) {
	var all groupsStatus
	for _, s := range []admin.Status{{Format: 7, LatestFormat: 7}, {Format: 6, LatestFormat: 7, FormatAwaits: []int{2}}, {}} {
		all.Groups = append(all.Groups, Report{Overview: admin.Overview{Replicas: []admin.Replica{{Status: s}}}})
	}
	var out strings.Builder
	all.writeFormats(&out)
	for _, want := range []string{"group 0: 7.", "group 1: 6; format 7 begins once", "group 2: unknown", "there is no rolling back"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("it does not say %q:\n%s", want, &out)
		}
	}
}
