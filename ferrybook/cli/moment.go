package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // a container's image has none

	"github.com/ferrybook/mayfly/ferrybook/client"
)

// Some package's own init asks for the local zone before that data is there, which leaves it UTC.
func init() {
	if zone, err := time.LoadLocation(zoneName()); err == nil && zoneName() != "" {
		time.Local = zone
	}
}

func zoneName() string { return strings.TrimPrefix(os.Getenv("TZ"), ":") }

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
	m.Time, err = parseMoment(strings.Replace(text, " ", "T", 1), time.Local)
	return err
}

// logged returns the time as the API has it, or nil if the flag was left out.
func (m moment) logged() *client.Time {
	if m.IsZero() {
		return nil
	}
	return new(client.Time(m.UnixMilli()))
}

func parseMoment(text string, local *time.Location) (time.Time, error) {
	const zoned = "2006-01-02T15:04Z07:00"
	for _, layout := range []string{time.RFC3339, zoned, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		t, err := time.Parse(layout, text)
		if err != nil {
			continue
		}
		if !strings.HasSuffix(layout, "Z07:00") {
			switch shown, skipped := whenShown(t, local); {
			case layout == time.DateOnly && len(shown) == 0:
				t = skipped // the day begins with the jump
			case layout == time.DateOnly || len(shown) == 1:
				t = shown[0]
			case len(shown) == 0:
				return time.Time{}, fmt.Errorf("the local clocks skip that time: they go forward to %s", skipped.Format(zoned))
			default:
				return time.Time{}, fmt.Errorf("the local clocks show that time twice: give %s or %s", shown[0].Format(zoned), shown[1].Format(zoned))
			}
		}
		if t.UnixMilli() >= 0 {
			return t, nil
		}
	}
	return time.Time{}, errors.New("give a time from 1970 on, such as 2030-06-01, 2030-06-01T09:30 or 2030-06-01T09:30+02:00")
}

// whenShown returns, in order, the instants at which a place's clocks show what a time in UTC does.
// If there is none, it returns the instant at which they jump over it.
func whenShown(face time.Time, place *time.Location) (shown []time.Time, skipped time.Time) {
	for _, near := range []time.Duration{-24 * time.Hour, 24 * time.Hour} { // no zone is a day from UTC, or changes twice in two
		_, offset := face.Add(near).In(place).Zone()
		t := face.Add(-time.Duration(offset) * time.Second).In(place)
		if _, then := t.Zone(); then != offset && near < 0 {
			skipped, _ = t.ZoneBounds()
		} else if then == offset && !slices.ContainsFunc(shown, t.Equal) {
			shown = append(shown, t)
		}
	}
	return shown, skipped
}

// checkZone fails if TZ names a zone that Go does not know, and so takes for UTC.
func checkZone() error {
	if name := zoneName(); time.Local.String() == "UTC" && !slices.Contains([]string{"", "UTC", "UTC0"}, name) {
		return fmt.Errorf("TZ=%s is no time zone: give one such as Europe/Oslo", name)
	}
	return nil
}
