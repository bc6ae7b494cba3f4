package datadir

import "github.com/ferrybook/mayfly/internal/base/auth"

// ForGuests returns the card as it is stored. Library clients are given that, so its tokens are a guest's.
// The login to an outside NATS stays what it is.
func (c Card) ForGuests() Card {
	c.Store.Security = c.Store.Security.Guest()
	if c.Mail.Guest = c.Mail.Security.Own; c.Mail.Guest {
		c.Mail.Security = c.Mail.Security.Guest()
	}
	return c
}

// ForInsiders undoes ForGuests, given the links that the card's secret makes.
func (c Card) ForInsiders(link func(name string) auth.Security) Card {
	c.Store.Security = link("store").Client()
	if c.Mail.Guest {
		c.Mail.Guest, c.Mail.Security = false, link("mail").Client()
	}
	return c
}

// HasTLS reports whether the cluster's own links do.
func (c Card) HasTLS() bool { return c.Store.Security.CA != "" }
