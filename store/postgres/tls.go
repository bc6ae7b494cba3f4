package postgres

import (
	"crypto/tls"
	"errors"
	"net/url"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// CheckTLS returns an error unless every connection that a URL can lead to is encrypted and
// checks the server's name, or stays on the machine's Unix sockets. The URL itself may waive
// that, with insecure=true or sslmode=disable. The environment cannot.
func CheckTLS(rawURL string) error {
	cfg, _, err := parse(rawURL)
	if err != nil {
		return err
	}
	c := cfg.ConnConfig
	safe := verified(c.Host, c.TLSConfig)
	for _, other := range c.Fallbacks { // other servers, and the tries without TLS that some modes allow
		safe = safe && verified(other.Host, other.TLSConfig)
	}
	_, rawQuery, _ := strings.Cut(rawURL, "?")
	query, _ := url.ParseQuery(rawQuery)
	// The waiver lets a cluster with --tls use a server that cannot be verified; no gain in speed was measured. It
	// is off because others can then overhear the server or pose as it. Use it only on a link that is protected
	// otherwise. See journal/bugs/c8-outside-links-in-the-clear.md.
	if safe || query.Get("insecure") == "true" || query.Get("sslmode") == "disable" {
		return nil
	}
	return errors.New("postgres: the URL needs sslmode=verify-full; to let others overhear the server or pose as it, add insecure=true")
}

func verified(host string, cfg *tls.Config) bool {
	network, _ := pgconn.NetworkAddress(host, 0)
	return network == "unix" || cfg != nil && !cfg.InsecureSkipVerify
}
