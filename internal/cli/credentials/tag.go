package credentials

import (
	"context"
	"fmt"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/proto/question"
)

// inspectTag says whether a gateway has stored a record with a tag.
func inspectTag(ctx context.Context, op *cli.Operator, name string, tag uint64) error {
	answer, err := op.Groups.Questions(ctx, op.Timeout).Tag(ctx, name, tag)
	if err != nil {
		return err
	}
	return op.Printf(struct {
		Name string `json:"name"`
		*question.TagAnswer
	}{name, answer}, "%s", describeTag(cli.Quote(name), answer))
}

func describeTag(name string, a *question.TagAnswer) string {
	record := fmt.Sprintf("record with tag %d", a.Tag)
	switch {
	case a.Stored == question.Yes && a.Unordered:
		return fmt.Sprintf("Yes: %s has stored a %s. Its tags have not always risen, so check that no other batch had this number.", name, record)
	case a.Stored == question.Yes:
		return fmt.Sprintf("Yes: %s has stored a %s.", name, record)
	case a.Stored == question.No:
		return fmt.Sprintf("No: %s has stored no %s so far.", name, record)
	case a.Why == question.TooOld:
		return fmt.Sprintf("No longer known: the cluster remembers only higher tags of %s. If a %s is still retained, \"harrowgate consume --json\" shows it.", name, record)
	case a.Why == question.WentBack:
		return fmt.Sprintf("No longer known: this cluster has no %s from %s, but it has gone back in time. One may have been acknowledged before that, and be LOST.", record, name)
	}
	return fmt.Sprintf("No longer known: no %s is among those that the cluster has noted for %s, but it has not noted them all. "+
		"That follows writes over MQTT or before format 5, a full table of tags, and tags in no order.", record, name)
}
