package topology

import (
	"strings"
	"testing"
)

// Bug PR4.
func TestAFileHasOneSpellingOfEachName(t *testing.T) {
	parse := func(host, zone string) (File, error) {
		return Parse([]byte("[[machines]]\nhosts = ['a']\nzone = 'north'\nshards = 1\n[[machines]]\nshards = 1\nhosts = ['" + host + "']\nzone = \"" + zone + "\"\n"))
	}
	if f, err := parse("b", ` north\r`); err != nil || f.Machines[1].Zone != "north" {
		t.Errorf("%+v, %v", f, err)
	}
	for host, zone := range map[string]string{"b": "North", "A": "north"} {
		if _, err := parse(host, zone); err == nil || !strings.Contains(err.Error(), "only by case") {
			t.Errorf("%s in %s: %v", host, zone, err)
		}
	}
}
