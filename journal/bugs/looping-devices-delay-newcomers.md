# Looping devices delay newcomers at an edge that is short of processor time (open)

- **Found by:** a drill, and staged by an independent tester (a model).
- **How it showed:** With 6,000 faulty devices at two edges that share one core, a new gateway's first write took up to 16 s.
- **Cause:** Not traced. An edge cannot know a device before its handshake, which is the work that it lacks time for.
- **Fix:** Not yet attempted.
- **Test:** `TestLoopingDevicesDoNotDelayNewcomers` in `test`, which is expected to fail, and runs with `-looping 6000`.
- **Cost:** None.
