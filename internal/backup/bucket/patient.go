package bucket

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"time"
)

// The pause after a refusal doubles from the first to the longest, and up to as much again is added at random.
const (
	firstPause   = 250 * time.Millisecond
	longestPause = 2 * time.Second
)

// Patient returns a store that repeats each call which fails with ErrRefused, for up to some time.
func Patient(s Store, patience time.Duration) Store { return patient{s, patience} }

type patient struct {
	Store
	patience time.Duration
}

func patiently(ctx context.Context, patience time.Duration, call func() error) error {
	end := time.Now().Add(patience)
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := call()
		if !errors.Is(err, ErrRefused) || !time.Now().Before(end) {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(min(pause+rand.N(pause), time.Until(end))):
		}
	}
}

func (p patient) Put(ctx context.Context, name string, data []byte) error {
	return patiently(ctx, p.patience, func() error { return p.Store.Put(ctx, name, data) })
}

func (p patient) Swap(ctx context.Context, name string, old, data []byte) error {
	return patiently(ctx, p.patience, func() error { return p.Store.Swap(ctx, name, old, data) })
}

func (p patient) Get(ctx context.Context, name string) (data []byte, err error) {
	err = patiently(ctx, p.patience, func() error {
		data, err = p.Store.Get(ctx, name)
		return err
	})
	return data, err
}

func (p patient) GetRange(ctx context.Context, name string, offset, length int) (data []byte, err error) {
	err = patiently(ctx, p.patience, func() error {
		data, err = p.Store.GetRange(ctx, name, offset, length)
		return err
	})
	return data, err
}

func (p patient) Delete(ctx context.Context, name string) error {
	return patiently(ctx, p.patience, func() error { return p.Store.Delete(ctx, name) })
}

// List goes on after the last name, and has its whole patience again once it has gained.
func (p patient) List(ctx context.Context, prefix, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for last, gained := after, true; gained; {
			gained = false
			err := patiently(ctx, p.patience, func() error {
				start := last
				for name, err := range p.Store.List(ctx, prefix, start) {
					if gained = errors.Is(err, ErrRefused) && last != start; gained {
						return nil
					} else if err != nil {
						return err
					}
					if last = name; !yield(name, nil) {
						break
					}
				}
				return nil
			})
			if err != nil {
				yield("", err)
			}
		}
	}
}
