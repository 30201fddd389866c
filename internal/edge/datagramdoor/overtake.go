package datagramdoor

import "corvale.example/harrowgate/internal/edge/datagrams"

// overtakers is how many replies must pass one that the kernel refuses, to show that only its own way out is full.
// One may pass by chance, into the room that a packet has just left.
const overtakers = 2

// sendAround sends the first so many letters, and returns how many it is done with, and whether the interface is full.
// send returns how many the kernel has taken. The letters that are left keep their order.
//
// A few gateways may be behind a slow link of their own, whose refusals must hold up nobody else. So a letter
// that others can pass is dropped, as that link would drop it. With too few others to tell, it waits for more.
func sendAround(letters []datagrams.Letter, allowed int, send func([]datagrams.Letter) int) (done int, full bool) {
	for done < allowed {
		if done += send(letters[done:allowed]); done == allowed || len(letters)-done <= overtakers {
			break
		}
		for passed := 1; ; passed++ {
			rest := letters[done:]
			last := rest[len(rest)-1] // the least likely to go the same way
			if send(rest[len(rest)-1:]) == 0 {
				return done, true
			}
			copy(rest[1:], rest)
			if rest[0], done = last, done+1; passed == overtakers || send(rest[1:2]) == 1 {
				break
			}
		}
		done++
	}
	return done, false
}
