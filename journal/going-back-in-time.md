# Going back in time is a command

## The problem

Restores caused 52 of the 349 notes in `bugs/`. The cluster guessed that it had been restored: from a file's birth time, from an edge's first ping, and from a gap that lasted three seconds.
It then repaired itself, and `status` fetched what was lost from five files. Each guess had a case in which a power cut looked like a restore, or a restore like a power cut.

A trial as a new user found four more faults, in `salvage` itself:

- It renumbered its survivor's last entries. The valve example ran 1,502 operations for 1,500 commands.
- A successor and its parent took 450 and 550 of 1,000 writes, and both said that they were healthy.
- A `disconnect` that had been cancelled after the copy was delivered.
- The last tag implied that lost writes had run.

## The decision

Only `salvage` takes a log back. It logs that, so the state is told and guesses nothing. A group that has cause to doubt its disks stops and asks.

### The survivor's last entries

| option | why not, or why |
|---|---|
| Drop them | They have usually been acknowledged. |
| Renumber them, as before | It stops a reader from [skipping records](bugs/salvage-committed-a-replaced-tail.md), but changes the identity of records in almost every salvage of a disk that stopped under load. |
| **Keep them byte for byte, and doubt bare numbers among them** | Chosen. A cursor has its view's id, which tells the two histories apart exactly. |

The first design had a device keep only the last command of each recent view, and took the remaining case for rare. An independent tester (a model) made it happen to 8 valves of 8.
A deposed primary alone holds a command, its sender's repeat gets a lower number in the next view, and the device runs that. The salvaged first copy then looks new, unless the device has had another command in its view.

| option | why not, or why |
|---|---|
| Compare the records' times | After clocks are set back it would refuse every new command. |
| Compare session and request numbers | The registration may be among the dropped entries too, as it is for a sender with one command. |
| **Never deliver those last commands** | Chosen in the end: see below. At first rejected, since they have usually been acknowledged, and most devices have run nothing since. |
| The edge marks them with the last shared number | Built, and removed (commit c33f10ec has it). A device whose last command is not above it cannot have run the repeat. The mark is a header, so no frame changes and every door carries it. |

The same tester then salvaged twice. The valve grew a memory of 16 views and of its last commands by their senders' numbers, and a command could still run twice on a device that knew no headers, or after a second salvage if its sender had registered anew.
Every case needed a command that one history had and the other had dropped. Only the last entries can hold one, so no gateway is now given those, and `restore finish` lists their topics. That costs an operator the commands of a few milliseconds, and a commit number is again all that a device need keep.

A program that pages over HTTPS by bare numbers met the same entries from the other side: each refusal offered the last shared number, from which it read up to the same refusal. That refusal now offers only a cursor.

A successor's numbers must also be above its parent's, or a device refuses every new command. In format 4 an outage moves the parent's ten days ahead of the date, so a salvage now skips to sixty days ahead.

### Stopping on old disks

| option | why not, or why |
|---|---|
| Start, and log a doubt before any client's command | That was the old design. The doubt had to survive a change of primary before it was logged, and [was declared twice or not at all](bugs/one-copy-declared-a-restore.md). A start also changes the disks. |
| A new flag in beats and votes | The beat's byte of flags is full, and 0.4.0 would ignore it. |
| **A copy counts as a damaged disk** | Chosen. A cold start already refuses a majority of those, so `vsr` gained one function and lost two flags. It only withholds a start that the model allows, and drops no entry, so the model is unchanged. |

The old rule needed every whole disk to be a copy. The new one stops at a majority, which is where the promise about old disks ends.

An edge's proof comes only after the start, so that stop is in the log. A stop that lasted only while the edge was connected was rejected: restarting the edges would then be a silent repair.
A confirmation covers every skip so far, so a faulty edge can stop a group once after each cold start, and no more.

### Waiting commands

| option | why not, or why |
|---|---|
| Refuse gateways' reads until the restore is finished | It also cuts off every gateway that has nothing waiting. |
| Cancel by discarding the topics | Auditors lose the records, and so do commands that were sent after the salvage. |
| Cancel by moving gateways' positions | It visits millions of positions, and misses gateways that keep their own. |
| **Two numbers in each replica's state frame, judged at the edge** | Chosen. One function serves every door. Only an answer that has such a record is refused or cut. |

At first every record that a gateway reads counted as a command, also the reports that a control room reads with a gateway's credential. Withholding only `commands/` would deliver the stale commands of a cluster that uses another prefix, and a reader's rights do not say which side it is on.
So `finish` refuses to withhold a topic outside the prefixes for commands until the operator has said which kind it is.

### The statement

| option | why not, or why |
|---|---|
| A signed message in the log, sent in a new frame | It could be made after the salvage. But a client would have it only once an edge hears the cluster, and each door and client needs the frame. |
| **In the edges' certificates** | Chosen. Every handshake carries it, older clients ignore it, and the standard library checks the signature. The operator must decide at the salvage. |

A client that had only refused the parent would never stop it: gateways that began there would stay. So a Go gateway that learns of the statement tries one other edge of its list, once.
That costs each gateway one more handshake after a salvage, which is resumed if the edge is a new one. Trying every edge would multiply the reconnect storm by the length of the list.

## What went wrong on the way

- The change added about 1,190 lines to the product and removed 920. The review had expected to save 1,000: it had not counted `restore finish`, or the second remedy.
- With `status` no longer telling the cluster of gateways that old releases had issued, `status --wait` said that all was well while their commands could be released. It now fails, and names the command.
- A consumer's further connections were made without the client's knowledge of statements, and their handshakes panicked.
- The simulator's edges had always pinged with commit number 0, so no seed had ever tried an edge's proof, or shown that a power cut gives none.
