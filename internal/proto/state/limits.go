package state

import "fmt"

// Limits on what a machine may do in one call, in bytes. They decide outcomes, so
// they are part of the log's format.
const (
	MaxKey     = 1 << 10
	MaxValue   = 512 << 10
	MaxAnswer  = 256 << 10
	MaxWritten = 2 << 20   // of keys and values, each key with its scope and 35 bytes more
	MaxTimer   = 1 << 10   // in a timer's command
	MaxReply   = 4 << 10   // in the answer to a message
	MaxSent    = 64        // messages
	MaxAlarm   = 64        // in what alarms are called; more is cut off
	MaxAlarms  = 1<<31 - 1 // of a scope
)

// A Limit names one of them. It is the one byte of an OverLimit outcome's answer.
type Limit uint8

const (
	KeyLimit Limit = iota + 1
	ValueLimit
	AnswerLimit
	WrittenLimit
	TimerLimit
	MessageLimit
	SentLimit
	ReplyLimit
)

// Breached returns the limit that an OverLimit outcome's answer names.
func Breached(answer []byte) Limit {
	if len(answer) != 1 {
		return 0
	}
	return Limit(answer[0])
}

func (l Limit) String() string {
	switch l {
	case KeyLimit:
		return "a key is over 1 KiB"
	case ValueLimit:
		return "a value is over 512 KiB"
	case AnswerLimit:
		return "the answer is over 256 KiB"
	case WrittenLimit:
		return "the writes are over 2 MiB together"
	case TimerLimit:
		return "a timer's name is not 1 to 128 bytes, or its command is over 1 KiB"
	case MessageLimit:
		return "a message's name or scope is not 1 to 128 bytes, its group's name not 1 to 64, its command is over 128 KiB, or its time is not 0 to 31 days"
	case SentLimit:
		return "it sends over 64 messages"
	case ReplyLimit:
		return "the answer to a message is over 4 KiB"
	}
	return fmt.Sprintf("limit %d is broken", uint8(l))
}

// A Panic describes a call in which the machine panicked.
type Panic struct {
	Scope string
	ID    string // empty for a query
	Index uint64 // that the command would have taken, or that the query saw
	Cause string
	Stack []byte
}

func (p *Panic) Error() string {
	return fmt.Sprintf("the state machine panicked on %s: %s", DescribeCall(p.Scope, p.ID, p.Index), p.Cause)
}

// DescribeCall names a command, or with no ID a query, in a sentence for operators.
func DescribeCall(scope, id string, index uint64) string {
	call := "a query"
	if id != "" {
		call = fmt.Sprintf("the command with ID %q", id)
	}
	return fmt.Sprintf("%s in scope %q, at index %d", call, scope, index)
}

// DescribedCall is a regular expression for the start of that. From there on, a sentence may have a customer's data.
const DescribedCall = `(?:a query in scope|the command with ID) `
