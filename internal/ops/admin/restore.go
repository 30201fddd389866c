package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	pathRestoreReview = "/v1/restore-review"
	pathConfirmDisks  = "/v1/confirm-disks"
	pathViews         = "/v1/views"
)

// A History says where a group last went back in time.
type History struct {
	ID     config.ID `json:"id"`
	Parent config.ID `json:"parent"`
	// Shared is the last commit number that is known to be committed in both. The restored log ended at End.
	Shared uint64 `json:"shared_through"`
	End    uint64 `json:"restored_through"`
	Began  uint64 `json:"began"` // the new history's commit numbers are above this one
	// Tail has the views that gave out the numbers above Shared and through End, oldest first.
	Tail []ViewEnd `json:"last_views,omitempty"`
}

// A ViewEnd is a view's id, and the last commit number that a log has of it.
type ViewEnd struct {
	View    uint64 `json:"view,string"`
	Through uint64 `json:"through"`
}

// Keeps reports whether the history has an entry of its parent's log. Above Shared, another disk may have another entry under the same number.
func (h *History) Keeps(view, commit uint64) bool {
	for _, end := range h.Tail {
		if commit > h.Shared && commit <= end.Through {
			return view != 0 && view == end.View
		}
	}
	return commit <= h.Shared
}

func (s *server) views(ctx context.Context, _ call[struct{}]) ([]ViewEnd, error) {
	return s.backend.Views(ctx)
}

// ViewsThrough returns Backend.Views of a replica that has applied a view which begins at or after a commit number. It is nil if none says.
func (c *Client) ViewsThrough(ctx context.Context, number uint64) []ViewEnd {
	for _, a := range askAll[[]ViewEnd](ctx, c.replicas, workTimeout, pathViews, nil) {
		if n := len(a.Value); a.Err == nil && n > 1 && a.Value[n-2].Through >= number {
			return a.Value
		}
	}
	return nil
}

// FinishRestore lets a group that has gone back in time release records again.
type FinishRestore struct {
	Began          uint64 `json:"began"` // History.Began, or 0 if there is no History
	CancelCommands bool   `json:"cancel_commands"`
	// Reports is as in TopicKinds. If it is empty, those of the last restore stay.
	Reports []string `json:"reports,omitempty"`
}

// TopicKinds says which of the prefixes that gateways read have commands, and which have reports, which are never withheld.
type TopicKinds struct {
	Commands []string `json:"commands"`
	Reports  []string `json:"reports"`
}

// Validate returns an error if a prefix is invalid, or is of both kinds.
func (k TopicKinds) Validate() error {
	for _, commands := range k.Commands {
		if err := wire.CheckTopic([]byte(commands)); err != nil {
			return fmt.Errorf("a prefix of commands: %w", err)
		}
		for _, reports := range k.Reports {
			if strings.HasPrefix(commands, reports) {
				return fmt.Errorf("the prefix of reports %q takes in the commands under %q", reports, commands)
			}
		}
	}
	return wire.CheckReports(k.Reports)
}

// A TopicList has the first of Count topics.
type TopicList struct {
	First []string `json:"first"`
	Count int      `json:"count"`
	// Unclear, if set, is one of them that is of neither of the TopicKinds.
	Unclear string `json:"unclear,omitempty"`
}

// A RestoreReview is what a group has that its restored log lacked, and what it holds back.
// The lists of gateways and topics have only the first thousand.
type RestoreReview struct {
	Names         []Name   `json:"names"`
	Followers     []string `json:"followers"`
	FollowerCount int      `json:"follower_count"`
	// Waiting have commands from before the restore that some gateway may have yet to read.
	Waiting TopicList `json:"waiting"`
	// Uncertain have such commands among the restored log's last entries, which no gateway is ever given.
	Uncertain TopicList `json:"uncertain"`
}

// Unclear returns a topic of unknown kind whose records a decision would withhold, or "".
func (r *RestoreReview) Unclear(cancelCommands bool) string {
	if cancelCommands {
		return r.Waiting.Unclear
	}
	return r.Uncertain.Unclear
}

func (s *server) reviewRestore(ctx context.Context, c call[TopicKinds]) (RestoreReview, error) {
	if err := c.body.Validate(); err != nil {
		return RestoreReview{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return s.backend.ReviewRestore(ctx, c.body)
}

func (s *server) confirmDisks(ctx context.Context, c call[struct{}]) (none struct{}, err error) {
	if err = s.backend.ConfirmDisks(ctx); err == nil {
		s.log.Warn("operator confirmed that the disks are current", "operator", c.by)
	}
	return none, err
}

// ReviewRestore asks the primary.
func (c *Client) ReviewRestore(ctx context.Context, kinds TopicKinds) (RestoreReview, error) {
	primary, err := c.Primary(ctx)
	if err != nil {
		return RestoreReview{}, err
	}
	return ask[RestoreReview](ctx, c.replicas, primary.Index, handlerTimeout, pathRestoreReview, kinds)
}

// FinishRestore commits that change, for the history that a status of the group has shown.
func (c *Client) FinishRestore(ctx context.Context, shown *Status, cancelCommands bool, reports []string) error {
	finish := &FinishRestore{CancelCommands: cancelCommands, Reports: reports}
	if shown.History != nil {
		finish.Began = shown.History.Began
	}
	return c.commitPiece(ctx, Change{FinishRestore: finish})
}

// Copies lists the replicas whose data folders are copies that nobody has confirmed.
func (o Overview) Copies() (copies []int) {
	for _, r := range o.Replicas {
		if r.OnCopy {
			copies = append(copies, r.Index)
		}
	}
	return copies
}

// DoubtsDisks says why the group, or one of its replicas, has stopped because it may have been put back
// to old disks. It returns "" if none has.
func (o Overview) DoubtsDisks() string {
	unsound := 0
	for _, r := range o.Replicas {
		if p := r.PutBack; p != nil {
			return fmt.Sprintf("it has started from disks that end at commit %d, and another replica, a backup or an edge has seen commit %d, which they lack", p.SharedThrough, p.Seen)
		}
		if r.OnCopy || r.Absent() || r.KnownToLack() && !r.Opening {
			unsound++
		}
	}
	if copies := o.Copies(); o.Primary == nil && len(copies) > 0 && unsound >= o.majority() {
		doubt := fmt.Sprintf("the data folders of %s are copies, which may be old", ListReplicas(copies))
		if left := slices.DeleteFunc(copies, func(i int) bool { return !o.Replicas[i].OfEarlierStay }); len(left) > 0 {
			doubt += fmt.Sprintf(". The data of %s is from before a move or a replacement, and lacks all that was written on any other machine since", ListReplicas(left))
		}
		return doubt
	}
	return ""
}

// CheckConfirm says why the disks of a group in this state must not be confirmed, given the replicas
// that it is to start without. Seen and by are as for CheckStartWithout.
func (o Overview) CheckConfirm(absent []int, seen uint64, by string) error {
	if err := o.Refusal(); err != nil {
		return err
	}
	var newest uint64
	for _, r := range o.Replicas {
		newest = max(newest, r.LastNumber)
	}
	if o.started() {
		return nil // the operator overrules the edge, and no absent disk can still be started from
	}
	if err := o.checkPresent(absent); err != nil {
		return err
	}
	if seen > newest {
		return fmt.Errorf("%s has seen commit %d, and the newest of these disks ends at %d, so they are not current; "+
			"bring back the current ones, or go back in time with \"harrowgate salvage\". If that edge is of another installation, restart it", by, seen, newest)
	}
	return nil
}

// started reports whether the group has had a primary since its disks were opened.
func (o Overview) started() bool {
	return o.Primary != nil || slices.ContainsFunc(o.Replicas, func(r Replica) bool { return r.PutBack != nil })
}

// ConfirmDisks tells each replica that answers in an overview that the group's disks are current. It brings the overview up to date
// if that takes a Carried machine, which it leaves alone if the group is to start without that replica.
func (c *Client) ConfirmDisks(ctx context.Context, o *Overview, absent ...int) (err error) {
	if *o, err = c.seatCarried(ctx, *o, absent); err != nil {
		return err
	}
	for _, r := range o.Replicas {
		if r.Absent() {
			continue
		}
		if _, refusal := ask[struct{}](ctx, c.replicas, r.Index, 2*workTimeout, pathConfirmDisks, struct{}{}); refusal != nil {
			err = errors.Join(err, fmt.Errorf("replica %d refused: %w", r.Index, refusal))
		}
	}
	return err
}
