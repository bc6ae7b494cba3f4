// Package launcher is the stand-in for a function platform, on one Linux
// machine. It starts workers when asked, slowly, and kills them when it likes.
// Package platform has its API.
//
// It knows nothing of claims, so it never kills a worker for having been
// replaced. Its workers die with it.
package launcher

import (
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/platform"
)

// Config describes one launcher.
type Config struct {
	Listen   string        `json:"listen"` // host:port
	Security auth.Security `json:"security"`
	Host     string        `json:"host"`           // the machine's name; the default is the kernel's
	Zone     string        `json:"zone,omitempty"` // of that machine, for its workers
	// Up, if set, is the host:port at which the machine's clock is checked; see [platform.ClockPath].
	Up         string        `json:"up,omitempty"`
	UpSecurity auth.Security `json:"up_security,omitzero"`
	// StandIn, if set, returns the check to make in place of asking Up.
	StandIn func(_ *httpjson.Client, up string, ask platform.ClockCheck) platform.ClockCheck `json:"-"`
	// Alone says that there is no other machine to check it by.
	Alone bool `json:"alone,omitempty"`

	// Worker is the path of the only program that the launcher starts.
	Worker   string        `json:"worker"`
	Lifetime time.Duration `json:"lifetime"`
	// Hidden has the absolute paths of the files and folders that no worker may read.
	Hidden []string `json:"hidden,omitempty"`
	// ColdStart is the median wait before a worker's process starts. It is
	// lognormal, and one wait in a hundred is over two and a half times as long.
	ColdStart time.Duration `json:"cold_start"`
	// Capacity, if not zero, is the most workers that may run or be starting.
	// Beyond it invocations are throttled, but for a few that are vital. As many again may be stopped.
	Capacity int `json:"capacity,omitempty"`

	Weather platform.Weather `json:"weather,omitzero"` // at the start
}

func (c Config) check() error {
	switch {
	case c.Lifetime <= 0:
		return errors.New("the lifetime must be above zero")
	case c.ColdStart < 0:
		return errors.New("the cold start is negative")
	case c.Capacity < 0:
		return errors.New("the limit on workers is negative")
	}
	return c.Weather.Check()
}

func (c Config) coldStart() delay.Latency {
	return delay.Latency{P50: c.ColdStart, P99: c.ColdStart * 5 / 2}
}

// inherited returns the environment that workers get: the launcher's, less
// the credentials of Mayfly and its stores, and what the launcher sets for each worker.
func inherited() []string {
	return slices.Clip(slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		if slices.Contains(setForEach, name) {
			return true
		}
		secret := func(word string) bool { return strings.Contains(name, word) }
		ours := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
		return slices.ContainsFunc([]string{"MAYFLY_", "AWS_", "PG"}, ours) &&
			slices.ContainsFunc([]string{"TOKEN", "SECRET", "PASSWORD", "KEY", "CRED", "STORE"}, secret)
	}))
}
