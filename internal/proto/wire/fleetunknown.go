package wire

// MaxUnknownNames bounds UnknownRecipients.Names.
const MaxUnknownNames = 10

// UnknownRecipients are those for which the cluster knows no gateway that may read their records. The answer
// OK to a FleetSend has its part's as its data, unless there are none.
//
//	| count 2 | (name length 1 | name)... |
type UnknownRecipients struct {
	Count int      `json:"count"`
	Names []string `json:"names"` // some of them
}

// Add counts so many more, with some of their names.
func (u *UnknownRecipients) Add(count int, names ...string) {
	u.Count, u.Names = u.Count+count, append(u.Names, names[:min(len(names), MaxUnknownNames-len(u.Names))]...)
}

// Data returns them as an answer has them.
func (u *UnknownRecipients) Data() (data []byte) {
	if u.Count > 0 {
		data = le.AppendUint16(data, uint16(u.Count))
	}
	for _, name := range u.Names {
		data = AppendText(data, name)
	}
	return data
}

// AddData adds those of an answer.
func (u *UnknownRecipients) AddData(data []byte) {
	if len(data) < 2 {
		return
	}
	u.Add(int(le.Uint16(data)))
	for _, name := range Names(data[2:]).All() {
		u.Add(0, string(name))
	}
}
