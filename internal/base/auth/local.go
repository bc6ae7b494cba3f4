package auth

import (
	"errors"
	"net/netip"
	"net/url"
	"strings"
)

// A Source is what an HTTP request says of where it comes from. No web page can forge any of it.
type Source struct {
	Host, Origin string
	Site         string // Sec-Fetch-Site
}

// ErrForeign is why a port that has no token refuses a Source that is not local.
var ErrForeign = errors.New("without a token, this port answers only to localhost and loopback addresses, and not to other sites' web pages")

// Local guards a port that has no token, and is thus on loopback, against the one stranger that can still
// reach it: another site's page in the operator's browser. It reports whether the request is of none.
func (s Source) Local() bool {
	switch {
	//guard:open-port-answers-only-to-loopback-names false
	case s.Host != "" && !localHost(s.Host): // a site that points its own name at loopback is of the same origin
		return false
	case s.Origin != "":
		u, err := url.Parse(s.Origin)
		return err == nil && localHost(u.Host)
	}
	return s.Site != "cross-site" // a GET whose answer the page cannot read has no Origin
}

// localHost is stricter than Loopback: browsers send no Sec-Fetch-Site to an IPv4 address that is written as IPv6.
func localHost(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	if strings.EqualFold(host, "localhost") {
		return true
	}
	ip, err := netip.ParseAddr(host)
	return err == nil && ip.IsLoopback() && !ip.Is4In6()
}
