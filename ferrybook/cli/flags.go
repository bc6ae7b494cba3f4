package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

// given returns a flag's value, or nil if the flag was left out.
func given[T any](cmd *cobra.Command, flag string, value *T) *T {
	if cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}

// amounts is a flag such as lane_cm=450,cabins=1. Unlike pflag's own, it lets no second mention of a name replace the first.
type amounts client.Amounts

func (amounts) Type() string { return "NAME=N,..." }

func (a amounts) String() string {
	var parts []string
	for _, pool := range slices.Sorted(maps.Keys(a)) {
		parts = append(parts, fmt.Sprint(pool, "=", a[pool]))
	}
	return strings.Join(parts, ",")
}

func (a *amounts) Set(text string) error {
	if *a == nil {
		*a = amounts{}
	}
	for part := range strings.SplitSeq(text, ",") {
		pool, number, _ := strings.Cut(part, "=")
		n, err := strconv.ParseInt(number, 10, 64)
		if _, repeated := (*a)[pool]; err != nil || repeated {
			return errors.New("give each pool once, as in lane_cm=450,cabins=1")
		}
		(*a)[pool] = n
	}
	return nil
}

// A moment is a flag that is a time. With no zone it is local, as the times are that the commands print.
type moment struct{ time.Time }

func (moment) Type() string { return "TIME" }

func (m moment) String() string {
	if m.IsZero() {
		return ""
	}
	return m.Format(time.RFC3339)
}

func (m *moment) Set(text string) (err error) {
	for _, layout := range []string{"2006-01-02T15:04:05Z07:00", "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if m.Time, err = time.ParseInLocation(layout, strings.Replace(text, " ", "T", 1), time.Local); err == nil && m.UnixMilli() >= 0 {
			return nil
		}
	}
	return errors.New("give a time from 1970 on, such as 2030-06-01, 2030-06-01T09:30 or 2030-06-01T09:30+02:00")
}

// logged returns the time as the API has it, or nil if the flag was left out.
func (m moment) logged() *client.Time {
	if m.IsZero() {
		return nil
	}
	return new(client.Time(m.UnixMilli()))
}
