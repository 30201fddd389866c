package folders

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/ops/config"
)

// standbyMark returns the cluster's StandbyFile, or nil if it never was a standby, and whether it has been promoted.
func standbyMark(c config.Cluster) (text []byte, promoted bool, err error) {
	var mark struct {
		Decided *struct{} `json:"decided"`
	}
	if text, err = os.ReadFile(filepath.Join(c.Dir, config.StandbyFile)); errors.Is(err, os.ErrNotExist) {
		return nil, false, nil
	} else if err == nil {
		err = json.Unmarshal(text, &mark)
	}
	return text, mark.Decided != nil, err
}

// endStandbyIfPromoted is for a replica's folder that is made anew. The operator's copy of it may date from before the promotion.
func endStandbyIfPromoted(c config.Cluster, place int) error {
	if _, promoted, err := standbyMark(c); err != nil || !promoted {
		return err
	}
	return config.EndStandby(c.ReplicaDir(place))
}

// AwaitsPromotion reports whether the folder is a standby's, and knows of no promotion.
func AwaitsPromotion(c config.Cluster) bool {
	mark, promoted, _ := standbyMark(c) // whoever needs the mark reports the error
	return mark != nil && !promoted
}

// awaitPromotion has a standby's new edge wait like its others. Only a node that waits is given the statement that it replaces its parent.
func awaitPromotion(c config.Cluster, dir string) error {
	mark, promoted, err := standbyMark(c)
	if err != nil || mark == nil || promoted {
		return err
	}
	return errors.Join(config.MakeFolder(dir), config.WritePrivate(filepath.Join(dir, config.StandbyFile), mark))
}

// CheckNotStandby refuses the folder of a standby that has yet to be promoted. Its log, its register and
// its clients are another cluster's, and only a promotion takes those over and replaces that cluster.
func CheckNotStandby(c config.Cluster) error {
	mark, promoted, err := standbyMark(c)
	if err != nil || mark == nil || promoted {
		return err
	}
	return fmt.Errorf("%s is the folder of a standby, and only \"harrowgate promote\" replaces the cluster that it follows. One replica's data is enough for that: "+
		"start that replica, give the lost ones empty folders with \"harrowgate replace N\", start those, and promote. "+
		"If the standby was promoted from another copy of this folder, use that copy", c.Dir)
}
