# An enrolled name went to another factory key, or kept a role that had been taken back

**Found by** an independent test, by a model.

**How it showed.** After a second `enrol` with any change, or once the device's certificate had ended, or after `seen.db` was deleted, another key of the factory enrolled under the name, and the real device was refused. An `enrol` that corrected a role changed nothing.

**Cause.** A binding belonged to one grant, and was only in the file of sightings. `enrol` and the signer each had their own rule for which enrolment counts.

**Fix.** One function names a name's newest enrolment, of any role. That stays in force until it is revoked or replaced. A binding holds across enrolments until then too, and is stored in `signed.db` as well. An enrolment that changes only the factories does not end renewals. One that was revoked needs `--readmit`, also after its replacement's credential has ended.

**Tests.** `test/enrolment_test.go`.

**Cost.** A replacement device needs its name revoked, and `enrol --readmit`.
