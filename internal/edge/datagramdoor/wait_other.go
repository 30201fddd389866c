//go:build !linux

package datagramdoor

import "context"

func newQuietWaiter(context.Context, []*socket) (_ waiter, release func(), err error) {
	return blocking{}, func() {}, nil
}
