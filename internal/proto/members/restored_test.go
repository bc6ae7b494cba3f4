package members

import (
	"cmp"
	"strings"
	"testing"
)

func TestWhereTheShardsOfABackupGo(t *testing.T) {
	// A letter is a shard on that machine, and a dash one that is gone.
	for _, c := range []struct{ backup, file, want string }{
		{"", "AABCDE", "ABCDEA"},
		{"ABCDEA", "UUVWXY", "UVWXYU"},
		{"ABCDEFA", "AABCDEF", "ABCDEFA"},
		{"ABCDEFA", "FEDCBBAAG", "ABCDEFABG"},
		{"ABCDEFA", "UVVWXYZ", "VUWXYZV"},
		{"-BCDEBF", "BBCDEF", "-BCDEBF"},
		{"AAAAABCDE", "AAAAABCDE", "AAAAABCDE"},
		{"AAAAA", "ABCDE", "ABCDE"},
	} {
		var specs []Spec
		for i, host := range c.file {
			if strings.IndexRune(c.file, host) == i {
				specs = append(specs, Spec{Host: string(host), Roles: Roles{Shards: strings.Count(c.file, string(host))}})
			}
		}
		var hosts []string
		for _, host := range c.backup {
			hosts = append(hosts, strings.Trim(string(host), "-"))
		}
		l, got := Restored(specs, hosts), ""
		for _, s := range l.Shards() {
			got += cmp.Or(s.Host, "-")
		}
		if got != c.want {
			t.Errorf("%s on %s: got %s, want %s", c.backup, c.file, got, c.want)
		}
		for place, r := range l.Catalog {
			if l.Shards()[r.Shard].Host != specs[place].Host || (r.Born == 0) != (r.Shard == place) {
				t.Errorf("%s on %s: the catalog has %+v", c.backup, c.file, r)
			}
		}
	}
}
