# Packet ids for deliveries at QoS 2

## The problem

After a failed connection the edge must repeat each PUBLISH that has had no PUBREC. Mosquitto's library then holds one copy or two, and no packet says which, or makes it drop one. So that id is spoilt until the program restarts, which the edge does not learn either.
Ids came from commit numbers, so each came round after 32,767 commits, and the program got [an old message](bugs/mqtt-stale-message-in-libmosquitto.md).

## Options

| option | failures with a full window that it outlasts | verdict |
|---|---|---|
| List the last 4,096 spoilt ids. | About 200, and none with a clean session | The first fix. A list of all would take 128 KiB a session. |
| Send a second PUBREL. | | It hands the second copy to the program. |
| Grant a clean session only QoS 1. | | Not built. A command would be doubled by a lost acknowledgement, and could not be withheld. |
| Give each connection a block of ids. | About 500, by estimate | Not built. Most of a block is not spoilt. |
| **Reuse free ids, and count the ones drawn.** | 3,000 in the test; 65,534 / 20 is 3,276 | Chosen. The session stores a number and at most 255 free ids. |
| Also shrink the window as ids run out. | Up to 65,534 | Not built. It would slow every other client for good, and only put the end off. |

A device that gets one command at a time loses one id for each failure that catches a command on its way.

## What went wrong on the way

- The edge used to guess which inherited deliveries had been sent, from their order. A wrong guess would now show at once, since an id is reused within moments. So all without a PUBREC count as sent, and the edge reserves no more of those than the client's window.
- A clean session first drew twice its window, since it drew while finished deliveries still had their ids.
- `mosquitto_sub` has no client identifier by default. So the count belongs to the credential, and passes from one of its sessions to the next.
