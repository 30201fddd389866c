package test

import (
	"errors"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
)

func TestASecondSalvageKeepsANameThatWasEnrolledAtTheFirstSuccessor(t *testing.T) {
	w := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()}).workbench()
	w.run(`root factory; device factory m1 /CN=m1; device factory twin /CN=m1; device factory m2 /CN=m2`)
	w.command(w.enrolArgs("m1", "factory.crt", "--topics meters/{name}/"))
	w.command(w.enrolArgs("m2", "factory.crt", "--topics meters/{name}/"))
	w.agree()
	w.must(w.Close())

	// Each successor has its parent's addresses.
	enrolAtASuccessor := func(name string, then func()) {
		dir, _ := w.salvageTo("--replace-parent")
		w.useSuccessor(dir, func(next *cluster) {
			stop := next.background("signer")
			next.eventually("a device has enrolled", func() error {
				_, err := w.try(enrolling(name, name))
				return err
			})
			then()
			next.must(stop(syscall.SIGTERM))
		})
	}
	enrolAtASuccessor("m1", func() { w.expectTaken("twin", "m1") })
	var shown error
	enrolAtASuccessor("m2", func() {
		if _, err := w.try(enrolling("twin", "m1")); err == nil {
			shown = errors.New("another key has taken the name")
		}
	})
	knownbug.Expect(t, shown)
}
