// Package platform is the API of the stand-in function platform: its words, and
// a client. The server is package launcher.
package platform

import (
	"errors"
	"fmt"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
)

var (
	// ErrThrottled means that the platform is rationing starts. Nothing was
	// started: ask again later, or elsewhere.
	ErrThrottled = errors.New("launch: throttled")
	// ErrFull is the ErrThrottled of a launcher that has no room until some worker ends.
	ErrFull = fmt.Errorf("%w: no room for another worker", ErrThrottled)
	// ErrNoWorker means that the launcher has no such process, or no longer.
	ErrNoWorker = errors.New("launch: no such worker")
)

// A Process is a running worker.
type Process struct {
	ID         string     `json:"id"` // what the worker reports as its name
	Host       string     `json:"host"`
	PID        int        `json:"pid"`
	StartedAt  int64      `json:"started_at"` // Unix milliseconds
	Deadline   int64      `json:"deadline"`   // Unix milliseconds
	Slot       group.Slot `json:"slot"`
	Invocation string     `json:"invocation"`
	Paused     bool       `json:"paused,omitempty"` // by Signal
}

// A Signal is something that can be done to a worker.
type Signal string

const (
	Kill   Signal = "KILL"
	Pause  Signal = "STOP"
	Resume Signal = "CONT"
)

// Weather is how badly the platform behaves. It can be changed while it runs.
type Weather struct {
	// RandomKills is the share of workers that are killed at a random age.
	RandomKills float64 `json:"random_kills,omitempty"`
	// Duplicates is the share of invocations that are started twice.
	Duplicates float64 `json:"duplicates,omitempty"`
	// Burst invocations are accepted at once, and then Rate a second. A Burst
	// of zero turns rationing off.
	Burst int     `json:"burst,omitempty"`
	Rate  float64 `json:"rate,omitempty"`
	// Mute keeps the news of a worker's exit from its keeper.
	Mute bool `json:"mute,omitempty"`
	// Abrupt tells new workers of a deadline far beyond the real one, so that
	// the hard timeout finds them with no handover begun.
	Abrupt bool `json:"abrupt,omitempty"`
}

// Check returns an error if a value is out of range.
func (w Weather) Check() error {
	switch {
	case !(0 <= w.RandomKills && w.RandomKills <= 1):
		return fmt.Errorf("the share of random kills is %v, not between 0 and 1", w.RandomKills)
	case !(0 <= w.Duplicates && w.Duplicates <= 1):
		return fmt.Errorf("the share of duplicate launches is %v, not between 0 and 1", w.Duplicates)
	case w.Burst < 0 || !(w.Rate >= 0):
		return errors.New("the ration of starts is negative")
	}
	return nil
}

// Stats are a launcher's counts since it started.
type Stats struct {
	Host      string `json:"host"`
	PID       int    `json:"pid"`
	StartedAt int64  `json:"started_at"` // Unix milliseconds
	Sandbox   string `json:"sandbox"`    // what the kernel enforces on workers

	Starting int `json:"starting"` // in their cold start now
	Running  int `json:"running"`
	Capacity int `json:"capacity,omitempty"` // for both together; 0 for no limit

	// Trouble says what has lately kept a worker from running, and Remedy what to do. Unusable says that none can run.
	Trouble  string `json:"trouble,omitempty"`
	Remedy   string `json:"remedy,omitempty"`
	Unusable bool   `json:"unusable,omitempty"`

	Invoked    uint64 `json:"invoked"`
	Throttled  uint64 `json:"throttled"`
	Duplicated uint64 `json:"duplicated"`
	Started    uint64 `json:"started"`
	Unstarted  uint64 `json:"unstarted"` // the process could not be made

	// How workers ended.
	Clean        uint64 `json:"clean"`
	TimedOut     uint64 `json:"timed_out"`
	RandomKilled uint64 `json:"random_killed"`
	Killed       uint64 `json:"killed"`  // by Signal, or from outside
	Crashed      uint64 `json:"crashed"` // exited with an error

	ExitedCPU time.Duration `json:"exited_cpu"` // user and system time of all that have ended
}

// A Program is what a launcher's worker program has said of itself.
type Program struct {
	Releases []invocation.Release `json:"releases"` // none if it has failed to say
	// Pending says that it has yet to answer, and Replaced that it is then a new file too.
	Pending  bool `json:"pending,omitempty"`
	Replaced bool `json:"replaced,omitempty"`
}

// Release returns the machine with a name, or one with no versions.
func (p Program) Release(name string) invocation.Release {
	for _, r := range p.Releases {
		if r.Name == name {
			return r
		}
	}
	return invocation.Release{}
}
