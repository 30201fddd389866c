package credentials

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/ops/rotating"
	"corvale.example/harrowgate/internal/proto/pki"
)

func newAuthorityStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status",
		Short:   "Show the authorities, and who still uses the old one",
		Example: "  harrowgate authority status --dir grid",
		Args:    cobra.NoArgs,
	}
	limit := addStragglerLimit(cmd)
	return cli.OnClusterInSteps(cmd, func(ctx context.Context, op *cli.Operator, _ []string) error {
		if err := op.CheckAuthority(ctx); err != nil {
			return err
		}
		op.LearnEdges(ctx)
		state, err := describeAuthorities(ctx, op.Cluster, *limit)
		if err != nil {
			return err
		}
		return op.Print(state, state.write)
	})
}

func addStragglerLimit(cmd *cobra.Command) *uint {
	return cmd.Flags().Uint("limit", 100, "most credentials of the old authority to list")
}

type authoritiesState struct {
	pki.Rotation
	Authorities []authorityState    `json:"authorities"` // the old one first
	InUse       int                 `json:"old_in_use"`
	Stragglers  []straggler         `json:"old_credentials"`
	Complete    bool                `json:"complete"` // see config.Register
	Missed      []string            `json:"nodes_missed,omitempty"`
	Lacking     []admin.RegisterEnd `json:"issued_elsewhere,omitempty"`
	Unasked     string              `json:"edges_unasked,omitempty"`
	Doubts      []string            `json:"doubts,omitempty"` // other reasons why clients may be missing
}

type authorityState struct {
	Pin     pki.Pin   `json:"id"`
	Subject string    `json:"subject"`
	Issuer  string    `json:"issuer"`
	Expires time.Time `json:"expires"`
}

type straggler struct {
	Name    string    `json:"name"`
	Role    pki.Role  `json:"role"`
	Expires time.Time `json:"expires"`
}

func describeAuthorities(ctx context.Context, cluster config.Cluster, limit uint) (state authoritiesState, _ error) {
	authority, err := cluster.Authority()
	if err != nil {
		return state, err
	}
	state.Rotation, state.Stragglers = authority.Rotation(), []straggler{}
	for _, cert := range authority.Certificates() {
		state.Authorities = append(state.Authorities, authorityState{pki.PinOf(cert), cert.Subject.String(), cert.Issuer.String(), cert.NotAfter})
	}
	doubts, err := rotating.Stragglers(ctx, cluster, func(g registry.Grant) {
		if state.InUse++; uint(len(state.Stragglers)) < limit {
			state.Stragglers = append(state.Stragglers, straggler{g.Name, g.Role, g.End()})
		}
	})
	state.Complete, state.Lacking = !doubts.Incomplete, doubts.Lacking
	if doubts.Unrecorded {
		state.Doubts = append(state.Doubts, "authority/signed.db lacks a part of this rotation, as a backup or another folder's does. So copies of credentials may be unlisted. Use the signer's newest, if you have it.")
	}
	if !doubts.Hidden.IsZero() {
		state.Doubts = append(state.Doubts, fmt.Sprintf("Until %s, gateways that send only datagrams may be unlisted, since edges cannot tell their tickets of the last rotation from new ones.", doubts.Hidden.UTC().Format(time.RFC3339)))
	}
	if doubts.Lost {
		state.Doubts = append(state.Doubts, "Some handshakes of this rotation were not recorded, as when the signer is down for long or runs version 0.5.0. So copies of credentials may be unlisted.")
	}
	if len(doubts.Removed) > 0 {
		state.Doubts = append(state.Doubts, fmt.Sprintf("This folder lacks the last handshakes of %s, removed during this rotation. So copies of credentials may be unlisted.", strings.Join(doubts.Removed, ", ")))
	}
	if doubts.Unshown {
		state.Doubts = append(state.Doubts, "In the last day some gateways have sent datagrams before an edge could ask for their certificates. Wait until more have renewed, and then for a day.")
	}
	if doubts.Unasked != nil {
		state.Unasked = doubts.Unasked.Error()
	}
	slices.SortStableFunc(state.Stragglers, func(a, b straggler) int { return strings.Compare(a.Name, b.Name) })
	return state, err
}

var stageAdvice = map[pki.Stage]string{
	pki.Settled:     "The cluster trusts only this authority.",
	pki.Introducing: "Not every node trusts the new authority yet. Run: harrowgate authority rotate",
	pki.Renewing:    "Both are trusted. Keep the signer running, and once no credential of the old one is in use, run: harrowgate authority retire",
	pki.Retiring:    "Not every node has left the old authority yet. Run: harrowgate authority retire",
}

func (s authoritiesState) write(w io.Writer) {
	cli.TableRow(w, "AUTHORITY", "SUBJECT", "EXPIRES")
	for _, a := range s.Authorities {
		cli.TableRow(w, a.Pin, cli.Quote(a.Subject), a.Expires.Format(time.DateOnly))
	}
	fmt.Fprintf(w, "\n%s\n", stageAdvice[s.Stage])
	if len(s.Missed) > 0 {
		fmt.Fprintf(w, "These did not answer. Copy each one's node.pem from this folder before it starts: %s\n", strings.Join(s.Missed, ", "))
	}
	if s.Stage != pki.Settled {
		fmt.Fprintf(w, "Credentials of the old authority in use: %d\n", s.InUse)
	}
	for _, end := range s.Lacking {
		fmt.Fprintf(w, "This folder lacks credentials that were issued in %s, such as %s. Add the lines that only that folder's authority/issued.txt has to this one's.\n", end.Folder, cli.Quote(end.Name))
	}
	for _, doubt := range s.Doubts {
		fmt.Fprintln(w, doubt)
	}
	if s.Unasked != "" {
		fmt.Fprintln(w, s.Unasked)
	}
	if len(s.Stragglers) > 0 {
		cli.TableRow(w, "\nNAME", "ROLE", "EXPIRES")
	}
	for _, c := range s.Stragglers {
		cli.TableRow(w, cli.Quote(c.Name), c.Role, c.Expires.Format(time.DateOnly))
	}
	if more := s.InUse - len(s.Stragglers); more > 0 && len(s.Stragglers) > 0 {
		fmt.Fprintf(w, "and %d more; see --limit\n", more)
	}
}
