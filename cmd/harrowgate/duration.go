package main

import (
	"time"

	"corvale.example/harrowgate/internal/ops/config"
)

// A durationFlag sets a time.Duration, and also takes days.
type durationFlag struct{ *time.Duration }

func (f durationFlag) Set(text string) error {
	var d config.Duration
	err := d.Set(text)
	*f.Duration = d.Duration
	return err
}

func (durationFlag) Type() string { return config.Duration{}.Type() }
