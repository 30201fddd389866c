package test

import (
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestASecondSalvageKeepsANameThatWasEnrolledAtTheFirstSuccessor(t *testing.T) {
	w := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()}).workbench()
	w.run(`root factory; device factory m1 /CN=m1; device factory twin /CN=m1; device factory m2 /CN=m2`)
	w.command(w.enrolArgs("m1", "factory.crt", "--topics meters/{name}/"))
	w.command(w.enrolArgs("m2", "factory.crt", "--topics meters/{name}/"))
	w.agree()
	w.must(w.Close())

	// Each successor has its parent's addresses. An enrolment shows that its signer serves.
	for _, name := range listOf("m1", "m2") {
		dir, _ := w.salvageTo("--replace-parent")
		w.useSuccessor(dir, func(next *cluster) {
			stop := next.background("signer")
			next.eventually("a device has enrolled", func() error {
				_, err := w.try(enrolling(name, name))
				return err
			})
			w.expectTaken("twin", "m1")
			next.must(stop(syscall.SIGTERM))
		})
	}
}
