# Open: a full disk shuts out the MQTT gateway whose records fill it

- **Found by:** seed 933000665 at `77a20f4f`, with `-focus read-errors,resize`. It was the only one of about 17,000 seeds of related themes to fail so. No disk fault seems to have a part in it.
- **How it shows:** Writes stop for good on a full disk of 48 KiB. Records under `a/` are held for an MQTT gateway that has yet to subscribe, and they have filled the room for kept records. The log is pinned by a few unread records of another topic, which then cannot be kept.
  Each connection of that gateway ends with "no session was made in 20s", so it never reads what would free the room.
- **Likely cause, not traced:** A full disk logs a new session only if that seems to free space, and the oldest record of the log is not this gateway's.
- **Test:** None. No fix has been tried.
