package links

import (
	"context"
	"encoding/json"
	"errors"
	"io"

	"corvale.example/harrowgate/internal/proto/question"
	"corvale.example/harrowgate/internal/proto/wire"
)

// maxAnswerBytes is more than the longest list of topics takes.
const maxAnswerBytes = question.MaxTopicBytes * 3 / 2

// Ask puts a question to a replica, on a connection of its own, so that no write or read waits behind the answer.
func (s *Links) Ask(ctx context.Context, replica int, q *question.Question) (a question.Answer, _ error) {
	conn, err := s.Dial(ctx, replica)
	if err != nil {
		return a, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	text, _ := json.Marshal(q) // it has only numbers and bytes
	if _, err := conn.Write(wire.End(append(wire.Begin(nil, wire.TypeQuestion), text...), 0)); err != nil {
		return a, err
	}
	if text, err = readAnswer(conn); err == nil {
		err = json.Unmarshal(text, &a)
	}
	if a.Refusal != "" {
		err = errors.New(a.Refusal)
	}
	return a, err
}

func readAnswer(conn io.Reader) (text []byte, err error) {
	for frame := wire.Frame(nil); len(text) <= maxAnswerBytes; {
		switch frame, err = wire.ReadFrame(conn, frame, wire.MaxFrame); {
		case err != nil:
			return nil, err
		case frame.Type() != wire.TypeAnswerPart: // every link is told the replica's state
		case len(frame.Body()) == 0:
			return text, nil
		default:
			text = append(text, frame.Body()...)
		}
	}
	return nil, wire.ErrTooLarge
}
