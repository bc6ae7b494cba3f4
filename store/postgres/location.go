package postgres

import (
	"context"
	"fmt"
	"net"
	"path"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/resolve"
)

// Locate returns the servers and the database that a URL names, whoever logs in and
// however its servers are ordered.
func Locate(url string) (string, error) {
	cfg, _, err := parse(url)
	if err != nil {
		return "", err
	}
	c := cfg.ConnConfig
	servers := []string{net.JoinHostPort(c.Host, fmt.Sprint(c.Port))}
	for _, other := range c.Fallbacks {
		servers = append(servers, net.JoinHostPort(other.Host, fmt.Sprint(other.Port)))
	}
	slices.Sort(servers)
	return strings.Join(slices.Compact(servers), ",") + "/" + c.Database, nil
}

// SameLocation reports whether two results of [Locate] lead to one database at some address.
func SameLocation(ctx context.Context, a, b string) bool {
	ofA := spellings(ctx, a)
	return slices.ContainsFunc(spellings(ctx, b), func(s string) bool { return slices.Contains(ofA, s) })
}

// spellings returns a location for each of its servers, by name and by each address that can be found.
func spellings(ctx context.Context, location string) (all []string) {
	servers, database := path.Split(location)
	for server := range strings.SplitSeq(strings.TrimSuffix(servers, "/"), ",") {
		all = append(all, server+"/"+database)
		host, port, _ := net.SplitHostPort(server)
		addresses, _ := resolve.Host(ctx, host) // the original's name may be gone
		//guard:database-is-known-by-any-name-of-its-server addresses[:0]
		for _, address := range addresses {
			all = append(all, net.JoinHostPort(address, port)+"/"+database)
		}
	}
	return all
}
