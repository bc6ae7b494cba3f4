package auth

import (
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

func TestATitleAmongShortSecretsGrantsNothing(t *testing.T) {
	var verdict error
	l, err := parseTokenFile([]byte("shop-2027\n\nname=kiosk allow=seats token=kiosk-123"))
	if err == nil && l.grants[digestOf("shop-2027")].Has(All) {
		verdict = errors.New("the title is a token with every right")
	}
	knownissue.Expect(t, "K141", "every right", verdict)
}
