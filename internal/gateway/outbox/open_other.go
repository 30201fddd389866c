//go:build !linux

package outbox

func (lockedFile) cacheByPage() {}
