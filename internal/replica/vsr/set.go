package vsr

import "math/bits"

// A Set of replicas has bit i for replica i.
type Set uint8

// setOf returns those of so many replicas of which something is true.
func setOf(replicas int, is func(i int) bool) (s Set) {
	for i := range replicas {
		if is(i) {
			s |= 1 << i
		}
	}
	return s
}

// Has reports whether a replica is in the set.
func (s Set) Has(i int) bool { return s&(1<<i) != 0 }

// Len returns how many replicas are in the set.
func (s Set) Len() int { return bits.OnesCount8(uint8(s)) }

// List returns the replicas in order.
func (s Set) List() (replicas []int) {
	for i := range MaxReplicas {
		if s.Has(i) {
			replicas = append(replicas, i)
		}
	}
	return replicas
}
