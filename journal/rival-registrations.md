# Which of two registrations is the newer?

## The problem

A listener uses one id for each of its three registrations, and opens replies only to the last request that it has sent with that id. When two changed places on the way, the edge woke the one that nobody listened to.
With 200 ms of jitter, three broadcasts at a time left 104 of 8,000 listeners deaf. Meters in the field cannot be upgraded, so the edge had to cope with the frames as they are.

## Options

Only the last was built. The others fail on paper.

| option | why not |
|---|---|
| Number the registrations, or take a new id for each | Mends no deployed listener. |
| Keep the one with the later sealed time | Times are whole seconds, and the two lay 25 to 120 ms apart. A sender's estimate can also step back. |
| Keep the one with the higher `after` | A repeat has the same. |
| Tell the replaced one to register again | If that one datagram is lost, the listener is deaf as before. A Go listener registers again at any reply to the request before a quiet one, so each command would cost more. |
| Never replace, and wake all until they end | Each command would leave a dead registration that is woken seven times. |
| **Replace only with proof, and otherwise wake both** | |

## The rules as built

- A registration surely follows another if its `after` has reached the record for which the other is woken. That is so after each command, so a broadcast costs what it did.
- It also does if its time is over 40 s later. An edge takes times from 30 s behind to 10 s ahead, so two that change places differ by no more.
- Otherwise the earlier arrival becomes a *rival*. It is a standby: no record is brought to it, so it asks for no permit, and its wake-up waits 0.1 s, or 1 s in a broadcast. The gateway's next registration mostly ends it before then.
- A credential has at most 32 rivals, beside its 32 registrations. The oldest is told `retry_later`.
- The file of listeners keeps a rival's dismissal too. The lowest bit of the record's end date says so, which leaves the file readable by 0.7.0.

The order on one TCP connection would be a third proof. It would save one rival for each lead, beside 14 KiB of sockets, and was left out.

## The test

The first version held up a quarter of the registrations during a seed's faults. Only 6 were overtaken in 600 seeds, since valves seldom sleep then. So a seed now ends with three commands over bad links, which made it 63, and then times one more.
That at once found [a listener that kept a dead ticket](bugs/listener-kept-a-young-dead-ticket.md).
