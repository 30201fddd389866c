package salvage

import (
	"fmt"
	"slices"
	"time"
)

// mostAhead is how fast this machine's clock may be. Nodes refuse a certificate that is dated over a day ahead.
const mostAhead = 23 * time.Hour

// Lags has, for each running node that has told the date, how far that is behind this machine's clock.
type Lags []time.Duration

// ahead returns how far this machine's clock is ahead of most of those nodes', or 0.
func (l Lags) ahead() time.Duration {
	if len(l) == 0 {
		return 0
	}
	return max(0, slices.Sorted(slices.Values(l))[(len(l)-1)/2])
}

// Check fails if those nodes would refuse the certificates that this machine makes.
func (l Lags) Check() error {
	if ahead := l.ahead(); ahead > mostAhead {
		return fmt.Errorf("this machine's clock is %v ahead of the running nodes', so they would refuse the new certificates; set the clock that is wrong, and run this again", ahead.Round(time.Minute))
	}
	return nil
}
