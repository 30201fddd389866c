package cli

import (
	"time"

	"corvale.example/harrowgate/internal/ops/config"
)

// A DurationFlag sets a time.Duration, and also takes days.
type DurationFlag struct{ *time.Duration }

func (f DurationFlag) Set(text string) error {
	var d config.Duration
	err := d.Set(text)
	*f.Duration = d.Duration
	return err
}

func (DurationFlag) Type() string { return config.Duration{}.Type() }
