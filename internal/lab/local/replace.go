package local

import (
	"context"
	"os"

	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/pki"
)

// Replace brings a replica that is down back as a new machine would come: on an
// empty disk, with a new certificate, and with the old one revoked. It returns
// once the revocation is committed, which needs a primary.
func (r *Replica) Replace(ctx context.Context) error {
	successor, err := r.StartSuccessor()
	if err != nil {
		return err
	}
	return r.cluster.Groups[successor.Group.Index].Supersede(ctx, successor)
}

// StartSuccessor is Replace without the revocation, which it leaves to the caller.
func (r *Replica) StartSuccessor() (successor *pki.Credential, err error) {
	err = r.whileDown(func() error {
		if err := os.RemoveAll(r.Data); err != nil {
			return err
		}
		successor, err = folders.ReplaceReplica(&r.cluster.Config, r.Index, "")
		return err
	})
	if err != nil {
		return nil, err
	}
	return successor, r.Start()
}
