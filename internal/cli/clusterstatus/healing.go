package clusterstatus

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/spares"
	"corvale.example/harrowgate/internal/replica/healing"
)

// Healing returns what the group's primary says of healing, or nil.
func (s Report) Healing() *healing.Status {
	if s.Primary == nil {
		return nil
	}
	return s.Replicas[*s.Primary].Healing
}

// writeHealing sums up the spares as the first group that answers sees them, and says what each group is doing about its holes.
func writeHealing(w io.Writer, groups ...Report) {
	var lines []string
	for _, s := range groups {
		h := s.Healing()
		if h == nil {
			continue
		}
		if lines == nil {
			free := len(slices.DeleteFunc(slices.Clone(h.Spares), func(s healing.SpareStatus) bool { return s.State != healing.Free }))
			lines = slices.Concat([]string{fmt.Sprintf("after %v, with %d of %d spares free", cli.FromMillis(h.AfterMS), free, len(h.Spares))}, describePauses(h.Pauses))
		}
		lines = append(lines, describeHoles(h)...)
	}
	for _, line := range lines {
		fmt.Fprintf(w, "Healing\t%s\n", line)
	}
}

func describePauses(pauses []healing.Pause) (lines []string) {
	for _, p := range pauses {
		lines = append(lines, fmt.Sprintf("is paused for %s until %s", p.Scope(), p.Until.Format(time.RFC3339)))
	}
	return lines
}

func describeHoles(h *healing.Status) (lines []string) {
	if r := h.Rebuild; r != nil {
		lines = append(lines, fmt.Sprintf("%s is being rebuilt on %s, at %s: %s", r.Replica, r.Spare, r.To, cmp.Or(r.Doing, "starting")))
	}
	for _, wait := range h.Waits {
		lines = append(lines, fmt.Sprintf("%s is away: %s", wait.Replica, wait.Why))
	}
	return lines
}

// healingWarnings names the holes that need a person.
func healingWarnings(s Report) (warnings []string) {
	h := s.Healing()
	if h == nil {
		return nil
	}
	for _, wait := range h.Waits {
		if wait.NeedsAPerson() {
			warnings = append(warnings, fmt.Sprintf("%s is not being rebuilt: %s", wait.Replica, wait.Why))
		}
	}
	return warnings
}

// spareWarnings names once each spare that any of the groups' primaries cannot reach.
func spareWarnings(groups ...Report) (warnings []string) {
	named := map[string]bool{}
	for _, s := range groups {
		for _, spare := range cmp.Or(s.Healing(), new(healing.Status)).Spares {
			if spare.State == healing.Unreachable && !named[spare.Name] {
				named[spare.Name] = true
				warnings = append(warnings, fmt.Sprintf("%s cannot reach %s, at %s (%s); start it, or see \"harrowgate heal remove\"",
					s.ReplicaName(*s.Primary), spare.Name, spare.Host, spare.Detail))
			}
		}
	}
	return warnings
}

// A HealingReport describes the spares, and each group's decisions.
type HealingReport struct {
	AfterMS int64                 `json:"after_ms"`
	Spares  []healing.SpareStatus `json:"spares"`
	Pauses  []healing.Pause       `json:"pauses"`
	// Groups has nil for a group that has no primary, or has yet to hear of a spare.
	Groups []*healing.Status `json:"groups"`
}

// SurveyHealing asks each group's primary. A spare counts as unreachable if any of them says so.
func SurveyHealing(ctx context.Context, op *cli.Operator, pool *spares.Pool) HealingReport {
	r := HealingReport{AfterMS: pool.After.Milliseconds(), Spares: []healing.SpareStatus{}}
	r.Pauses = cli.OrEmpty(slices.DeleteFunc(slices.Clone(pool.Pauses), func(p healing.Pause) bool { return !p.InForce(pool.Date) }))
	r.Groups, _ = cli.EachGroup(op, func(op *cli.Operator) (*healing.Status, error) {
		return Report{Overview: op.Client.Glance(ctx)}.Healing(), nil
	})
	order := []string{healing.Unasked, healing.Free, healing.Held, healing.Unfit, healing.Unreachable}
	for _, spare := range pool.Available() {
		worst := healing.SpareStatus{Name: spare.Name, Host: spare.Host, Site: pool.Sites[spare.Host], State: healing.Unasked}
		for _, h := range r.Groups {
			for _, s := range cmp.Or(h, new(healing.Status)).Spares {
				if s.Name == spare.Name && slices.Index(order, s.State) > slices.Index(order, worst.State) {
					worst = s
				}
			}
		}
		r.Spares = append(r.Spares, worst)
	}
	return r
}

// Write describes it for a person.
func (r HealingReport) Write(w io.Writer) {
	fmt.Fprintf(w, "A replica is rebuilt on a spare once it has been away for %v.\n", cli.FromMillis(r.AfterMS))
	for _, line := range describePauses(r.Pauses) {
		fmt.Fprintf(w, "Healing %s.\n", line)
	}
	if fmt.Fprintln(w); len(r.Spares) == 0 {
		fmt.Fprintln(w, `There is no spare. Enrol one with "harrowgate heal add".`)
	} else {
		cli.TableRow(w, "SPARE", "HOST", "SITE", "STATE", "")
	}
	for _, s := range r.Spares {
		cli.TableRow(w, s.Name, s.Host, cmp.Or(s.Site, "-"), s.State, s.Detail)
	}
	var lines []string
	for _, h := range r.Groups {
		if h == nil {
			continue
		}
		for _, seat := range h.Ended {
			if seat.Stage == healing.Seated {
				lines = append(lines, fmt.Sprintf("%s was lost at %s, and rebuilt on %s, at %s", seat.Replica, seat.From, seat.Spare, seat.To))
			} else {
				lines = append(lines, fmt.Sprintf("The rebuild of %s on %s was called off: %s", seat.Replica, seat.Spare, seat.Why))
			}
		}
		lines = append(lines, describeHoles(h)...)
	}
	if len(lines) > 0 {
		fmt.Fprintf(w, "\n%s.\n", strings.Join(lines, ".\n"))
	}
}
