# Four small wrong answers of `credential`

**Found by** an independent tester (a model).

**How it showed.** A list flag dropped all after its first line. A connected MQTT gateway was called unknown. The reserved name `admin` could be issued. A register or list of revocations that an editor left without its last line end lost that line.

**Cause.** pflag reads one CSV record. Only ordinary sessions were looked for. The name was reserved only from other roles. A line without its end was always taken for a torn write.

**Fix.** Every list flag refuses a second line, a replica reports MQTT sessions, `issue` refuses the name, and a last line is kept if it is whole.

**Test.** `TestAListFlagRefusesASecondLine` and `TestTheNameAdminIsNotIssued` in `cmd/harrowgate`, `TestAnMQTTGatewayIsKnownWithoutTheRegister` in `test`, and `TestALastLineThatAnEditorLeftWithoutItsEndIsKept` in `internal/ops/config`.

**Cost.** None.
