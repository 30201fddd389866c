package flat

import "testing"

func TestAViewOfALargePoolKeepsItsContents(t *testing.T) {
	var p Pool[Ref]
	p.Extend(2 * largePool)
	for r := Ref(1); r <= p.Last(); r++ {
		*p.Edit(r) = r
	}
	view := p.Freeze()
	defer view.Release()
	for r := Ref(1); r <= p.Last(); r++ {
		if s := &view.frozen.newCopies; r%(3*pageLen) == 0 { // so that some copies surely lie in memory that was made ahead
			made := <-s.next
			s.next <- made
		}
		*p.Edit(r) = 0
	}
	for r, v := range view.Drain() {
		if *v != r {
			t.Fatalf("element %d is %d", r, *v)
		}
	}
}
