// Package nowait sends on a channel without waiting.
package nowait

// Send puts a token in c and reports true, unless c is full or nil. That wakes a
// goroutine that may be awake already, or takes a place in a semaphore.
func Send(c chan<- struct{}) bool {
	select {
	case c <- struct{}{}:
		return true
	default:
		return false
	}
}
