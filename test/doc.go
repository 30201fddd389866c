// Package test checks the promises on real processes: each test starts a
// cluster from the built executable, and reaches it only as gateways, consumers
// and operators do. docs/internals/faults.md describes the tests and how to run more.
package test
