package past

import (
	"errors"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/ops/config"
)

// stayFile, in the data folder, has the latest config.Replica.Stay in which that data was current.
const stayFile = "stay.json"

type stay struct {
	Since uint64 `json:"since"`
}

// IsOfEarlierStay reports whether a data folder was last current before its replica's present stay on this host began.
// The replica has been elsewhere since, so the data is only a copy. settled says that it has already served in this stay.
func IsOfEarlierStay(data string, since uint64, settled bool) bool {
	var marked stay
	file := filepath.Join(data, stayFile)
	_, err := config.ReadSummed(file, &marked)
	if err == nil {
		return marked.Since < since
	}
	// Earlier versions wrote no such file. They made a marker at their first run in a data folder. Its time and that of
	// the stay are of two clocks, so they count only if no such version has served from this data in this stay.
	if settled && errors.Is(err, os.ErrNotExist) {
		return false
	}
	return config.WrittenBefore(filepath.Join(data, birthFile), since) || config.WrittenBefore(filepath.Join(data, oldMarkerFile), since)
}

// MarkStay records, durably, that a data folder is current in a stay.
func MarkStay(data string, since uint64) error {
	var marked stay
	file := filepath.Join(data, stayFile)
	if _, err := config.ReadSummed(file, &marked); err == nil && marked.Since >= since {
		return nil
	}
	return config.WriteSummed(file, stay{since})
}
