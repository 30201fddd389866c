package broker

import (
	"strconv"
	"time"

	"corvale.example/harrowgate/internal/replica/directory"
)

// The least age is a fact of the directory, and so exists from format 5 on. No record is released for having
// been read until it is that old in log time, even if the disk is full. Limits.MaxAge and MaxBytes count before it.
var minAgeKey = directory.Limit.Key("keep-at-least")

// MinAgeChange returns the change to the directory that sets the least age. 0 means none.
func MinAgeChange(age time.Duration) directory.Change {
	return directory.Change{Verb: directory.Set, Key: minAgeKey, Value: strconv.FormatInt(int64(age), 10)}
}

// MinAge returns the least age.
func (s Shared) MinAge() time.Duration {
	text := s.Directory.Get(minAgeKey).Value
	if text == "" {
		return 0
	}
	age, _ := strconv.ParseInt(text, 10, 64)
	return time.Duration(max(0, age))
}
